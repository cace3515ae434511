# A restore left a file that was encoded again under neither name

**Found by** a tester (a model). The rename through S3 was a recorded limit.

**Symptom.** After a backup, `coset mv` moved a file to another bucket or under a prefix grant, or an S3 client copied and deleted it. After a restore the old name was lost and the new one absent.

**Cause.** The catalog saw a write and a delete, and erased what the backup names.

**Fix.** [A shared copy keeps its original's head, and an encoded one enters the lock log](../../decisions/restore-of-renames.md).

**Cost.** A deleted copy keeps its head, with its metadata, as long as its sources. Each encoded copy adds two entries to 75 keepers' files, which keep its name for good.

**What remains.** It needs catalog format 6, and a client or gateway of this release. A rewrite, and a download followed by an upload, are not renames.

**Tests.** `TestRestoreKeepsEveryRenamedFileUnderOneOfItsNames` and `TestAllFeaturesKeepTheInvariantsOfSharedSegments`.
