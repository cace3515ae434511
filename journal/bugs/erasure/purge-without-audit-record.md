# A purge left no `purge` record

**Found by** the history tester (a model).

**How it showed.** `rm --purge` of a key that was deleted within the retention, or that had only an unfinished upload, exited with 0, and the audit log had no `purge`.

**Cause.** Only the removal of a version or a delete marker wrote one.

**Fix.** So do an unfinished upload and a segment in its retention. The detail is the ID, followed by `upload` or `retained`.

**Cost.** More records. They start with catalog format 4, because all voters must write the same log.

**Test.** `TestPurgeOfAKeyWithoutVersionsIsAudited`.
