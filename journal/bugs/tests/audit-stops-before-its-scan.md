# `make audit` failed on one mutant for the wrong reason

**Found by** a developer with `make audit` (a model).

**Symptom.** With "pooled buffers are sent after an error", `TestRealSizes` failed on the error of a put, and reported no leak.

**Cause.** Servers refuse the stale buffers, so the put can fail with their refusal before the mutant reports the reader's error. That ended the test before its scan.

**Fix.** A wrong error still fails the test, but no longer ends it.

**Cost.** None.

**Test.** `TestMutants` in `make audit`
