# A restore reverted a delete without an error

**Found by** the developer of the blocked buckets (a model).

**Symptom.** Backup, delete, restore: the key was readable again before `accept-lost-commits`. After a lost purge, `ls` listed the key. And `rm` called a key of a lost commit absent.

**Cause.** Only unregistered shares blocked an unversioned bucket, and a delete leaves none.

**Fix.** Each backup raises a sequence in the catalog before its snapshot. The leader acknowledges the delete, purge or overwrite of a version from before that snapshot only once 39 servers of one placement have stored the bucket's name with
the current sequence. The survey leaves at most 38 of them out, so it finds a mark unless disks were lost too; the other servers get the mark as well. A blocked bucket refuses the delete of an absent key.
Rejected: a mark for every delete, which would cost each an fsync on every server; and blocking every bucket, because an unchanged cluster must be readable.
A restore raises the sequence too: the fourth catalog tester (a model) found that a newer backup ignored the marks that followed the restore of an older one.

**Cost.** One RPC to each server per bucket with deletes, backup and leader. With fewer than 39 servers such a delete takes effect, but reports an unknown outcome. A backup takes two commits.
A lossy recovery blocks every bucket with a mark since the last backup, and does not detect the lost delete of a newer version. One file per server, which earlier releases ignore.
A delete under a leader of an earlier release leaves the surviving disks as they would be without it, so nothing can detect its loss.

**Test.** `TestRestoreBlocksBucketsWithLostDeletes`, `TestEvictedDeleteMarksFailTheListing`, `TestNewerBackupBlocksBucketWithDeleteAfterEarlierRestore`.
