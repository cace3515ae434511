# A late PUT undid a confirmed purge

**Found by** the study of the known issues (a model).

**Symptom.** A PUT was signed 5 s before `rm --purge`, and delivered on an open connection 5 s after it. The file was readable again.

**Cause.** The gateway looked for a later change with a lookup, to which a purged key is absent and has no time. A purged prefix left no record at all.

**Fix.** Each purge leaves a tombstone, which [the commit checks](../../decisions/late-writes.md) against the signature's time, also that of a presigned URL.

**Cost.** A purge takes at least 1.1 s. An upload URL from before it no longer works for its keys.

**Tests.** `TestLatePutDoesNotUndoAPurge` and `TestPurgeMakesWritesOfItsKeysLate`.
