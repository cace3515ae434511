# A mutation of a blocked bucket waited for its whole timeout

**Found by** the developer (a model) who fixed [that for reads](blocked-read-waits.md).

**Symptom.** After a lossy recovery, `rm` of an absent key named the block only after its timeout of 15 s. It now takes 0.3 s with real processes.

**Cause.** The refusal is provisional, so the catalog's client repeated the request. A conditional put then also sent its file again.

**Fix.** Both stop if only an administrator can end the block. The refusal must come from a leader that a second voter names, because before format 4 a follower refuses from its own, possibly older state.

**Cost.** A mutation no longer waits for an `accept-lost-commits` that comes within its timeout.

**Test.** `TestMutationOfBlockedBucketFailsBeforeItsTimeout`
