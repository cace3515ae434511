# A restore reverted a repeated delete without an error

**Found by** the core tester and the operator tester (models).

**Symptom.** A delete committed with an unknown outcome, and its repetition was acknowledged. After a restore the bucket was not blocked, and `get` returned the file.

**Cause.** Only the handler that saw the commit sent the [mark](restore-reverts-delete.md). The repetition removed nothing, so its mark had sequence 0.

**Fix.** The catalog stores, per bucket, the backup sequence at its last removal of a backed-up version. Every later delete, purge, abort or deletion of the bucket depends on that mark, also if it finds nothing.
Marking every delete of an absent key was rejected, because it would block unchanged buckets.

**Cost.** One record of format 4 per bucket name, which outlives the bucket, and one read per delete.

**Test.** `TestRestoreBlocksBucketsWithRepeatedDeleteOrPurgedUpload`
