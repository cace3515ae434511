# A read of a blocked bucket waited for its whole timeout

**Found by** the second operator tester (a model).

**Symptom.** After a restore, `get` was silent until its timeout, and only then named the block.

**Cause.** The refusal has the code of an unavailable catalog, which a client retries.

**Fix.** The client takes the refusal as final if only an administrator can end the block. It still retries during the survey, which may unblock the bucket. A new code was rejected, because earlier clients would not know it.

**Cost.** A read no longer waits for an `accept-lost-commits` that comes within its timeout. [Mutations](blocked-mutation-waits.md) followed later.

**Test.** `TestReadOfBlockedBucketFailsBeforeItsTimeout`.
