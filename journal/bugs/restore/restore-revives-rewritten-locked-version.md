# A restore revived a locked version, or lost a renamed file, that its own write had rewritten

**Found by** a tester (a model), before the release.

**Symptom.** After a restore, the key had the rewrite and also the first version, whose shares were erased. Its compliance lock forbade a delete, so `status` stayed critical until the lock's end.

**Cause.** [A write that meets the loss of a group](../catalog/group-loss-fails-puts-at-their-commit.md) is the only case in which a locked version is destroyed. The merge of the lock log refused to repeat that.

**Fix.** The record of that destruction has `IsRewritten`, and the merge repeats it whatever the lock. The rewrite has the lock, and is logged first.

The same tester lost renamed files in a restore: a copy that rewrote itself no longer shared the shares that the backup names, and was not in the lock log either. The rewrite of any copy is now logged.

**Tests.** `TestRestoreKeepsTheReplacementOfALockedVersion`, `TestRestoreKeepsARenamedFileWhoseCopyWasRewritten`.
