# Concurrent reads exceeded `MemoryLimit`

**Found by** a tester of the library and the command line (a model).

**Symptom.** 1,000 reads of 300 KiB, none of them stalled, held 436 MiB under a limit of 128 MiB.

**Cause.** Every read may overdraw the budget by four rows, so that stalled callers cannot block it. Nothing limited the number of such fetches.

**Fix.** They wait for slots that amount to a quarter of the limit. A slot is free once its fetch has ended, or after 3 s, whatever the caller does.

**Cost.** While the budget is full, at most 81 such fetches start at once under the default limit.

**Test.** `TestConcurrentReadsKeepTheMemoryLimit`
