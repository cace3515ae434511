# A purge missed the copies that preceded an S3 move across buckets

**Found by** reading.

**Symptom.** A file was copied to an archive, and then moved to another bucket by a copy and a delete. The purge of its new name was confirmed although the archive had it.
That needed another copy between the two requests, by another lab or of a version with the same segments, or a delete by version ID.

**Cause.** The file's record had room for one last copy, and only a delete of the key consulted it.

**Fix.** A table has the last whole copy for each lab and version. Both kinds of delete consult it.

**Cost.** One record for each lab that has copied a version to another bucket, until the version's segments die.

**What remains.** [copy-sets.md](../../decisions/copy-sets.md) has the limits.

**Test.** `TestCopyAndDeleteIsMoveDespiteOtherCopies`.
