# Concurrent reads exceed the memory limit (open)

**Found by** the library tester (a model).

**Symptom.** 1,000 concurrent reads of a 300 KiB file buffered 436 MiB under a limit of 128 MiB.

**Cause.** A read with nothing in flight overdraws the budget by 4 rows, about 0.4 MB, so that stalled callers stop no other transfer. Nothing limits the number of such reads.

**Fix.** Not attempted, for lack of time. A first batch would have to wait for other fetches, but neither for callers nor for an unreachable segment.

**Cost.** None.

**Test.** `TestKnownBugConcurrentReadsExceedMemoryLimit`, which is expected to fail.
