# A restore reverted a delete without an error

**Found by** the developer of the blocked buckets (a model).

**Symptom.** Backup, delete, restore: the key was readable again before `accept-lost-commits`. After a lost purge, `ls` listed the key. And `rm` called a key of a lost commit absent.

**Cause.** Only unregistered shares blocked an unversioned bucket, and a delete leaves none.

**Fix.** Each backup raises a sequence in the catalog before its snapshot. The leader acknowledges the delete, purge or overwrite of a version from before that snapshot only once 39 servers of one placement have stored the bucket's name with
the current sequence. The survey leaves at most 38 of them out, so it finds a mark unless disks were lost too; the other servers get the mark as well. A blocked bucket refuses the delete of an absent key.
Rejected: a broadcast for every delete, which would cost each an fsync on every server; and blocking every bucket, because an unchanged cluster must be readable.
A restore raises the sequence too: the fourth catalog tester (a model) found that a newer backup ignored the marks that followed the restore of an older one.
That tester then found that a newer backup can have keys that the restored one lacks, so until the release every delete of a key or bucket counts. It also saw that a full disk counted as having stored the mark.
Now such a server gives up its ballast, and does not count if the write still fails.

A lossy recovery can also lose the delete of a version that is in no backup. So a bucket's first such delete leaves a mark with sequence 0, which a restore in format 4 ignores. Blocking every bucket after a recovery was rejected for the reason above.

**Cost.** Up to two RPCs to each server per bucket with deletes, backup and leader. Such a delete waits for their fsync and up to 100 ms more. With fewer than 39 servers it takes effect, but reports an unknown outcome, also in a cluster without backups. A backup takes two commits.
A lossy recovery blocks every bucket that has ever had a delete, and all if those are over 1,024. One file per server, which earlier releases ignore.
A delete under a leader of an earlier release leaves the surviving disks as they would be without it, so nothing can detect its loss.

**Test.** `TestRestoreBlocksBucketsWithLostDeletes`, `TestEvictedDeleteMarksFailTheListing`, `TestNewerBackupBlocksBucketWithDeleteAfterEarlierRestore`,
`TestNewerBackupBlocksBucketWithDeleteOfKeyThatEarlierRestoreLacked`, `TestRecoveryBlocksBucketWithLostDeleteOfVersionInNoBackup`, `TestDeleteIsNotAcknowledgedWhileNoDiskHasSpaceForItsMark`, `TestDeleteMarkUsesTheBallastOfAFullDisk`.
