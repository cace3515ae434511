# A restore reverted a recursive delete that followed an unknown outcome

**Found by** the catalog tester (a model).

**Symptom.** A delete committed with an unknown outcome, and `aws s3 rm --recursive` then exited with 0. After a restore the bucket was not blocked, and `get` returned the file.

**Cause.** Only a request sent the [mark](repeated-delete-leaves-no-mark.md), and the recursive command found no key to delete.

**Fix.** Every second, the leader sends the missing marks of the buckets that have changed since the last backup.

**Cost.** One scan of table `K` per second. A removal that no client requested can now block a bucket too. The mark is still missing if the catalog is lost before it is stored.

**A second case.** The first fix sent only the marks of the newest backup. If another backup started before the mark was stored, a restore of the older one returned the deleted file
from an unblocked bucket. A reading suggested that, and the second test confirmed it. Each leader now sends the mark of every bucket's last change once, the newest first.

**Tests.** `TestRestoreBlocksBucketWithUnacknowledgedDelete` and `TestRestoreOfAnOlderBackupBlocksBucketWithUnacknowledgedDelete`
