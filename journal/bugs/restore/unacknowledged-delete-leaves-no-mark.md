# A restore reverted a recursive delete that followed an unknown outcome

**Found by** the catalog tester (a model).

**Symptom.** A delete committed with an unknown outcome, and `aws s3 rm --recursive` then exited with 0. After a restore the bucket was not blocked, and `get` returned the file.

**Cause.** Only a request sent the [mark](repeated-delete-leaves-no-mark.md), and the recursive command found no key to delete.

**Fix.** Every second, the leader sends the missing marks of the buckets that have changed since the last backup.

**Cost.** One scan of table `K` per second. A removal that no client requested can now block a bucket too. The mark is still missing if the catalog is lost, or another backup starts, before it is stored.

**Test.** `TestRestoreBlocksBucketWithUnacknowledgedDelete`
