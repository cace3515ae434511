# A restore reverted the delete of a file that was written during the backup

**Found by** the core tester (a model).

**Symptom.** A backup ran beside puts. One of their keys was deleted, and after the restore `ls` listed it without a block.

**Cause.** The catalog compared a version's date with the backup's. A put can precede the backup in the log and still have the later date, so its delete left no [mark](restore-reverts-delete.md).

**Fix.** A backup covers every date up to the latest one stored so far.

**Cost.** One counter of format 4. After a leader's clock was ahead, more deletes count as changes of a backup until that time has come.

**Test.** `TestVersionDatedAfterTheBackupThatHasItCountsAsBackedUp`
