# A restore deleted a key whose encoded copy was only overwritten

**Found by** a tester (a model). The fix for [encoded moves](restore-loses-encoded-move.md) caused it, and no release has it.

**Symptom.** A backup had a file that was copied from another bucket, and a put overwrote it. After the restore the key did not exist, and `list-unreadable` omitted it.

**Cause.** The lock log had the end of the copy, but not the put.

**Fix.** A version that a write or an undelete puts in place of a logged copy is logged too (`markSuccessor`). The restore returns the new contents.

**Cost.** Every later overwrite of that key adds two entries to the keepers' files, until the key is deleted.

**What remains.** If the copy is deleted and a put creates the key again, the restore repeats only the delete, as for any key that was created after the backup.

**Tests.** `TestRestoreKeepsAKeyWhoseEncodedCopyWasOverwritten`, `TestRestoreKeepsAKeyWhoseEncodedCopyWasReplacedByAnUndelete`, and `requireCurrentVersions` in the model of all features.
