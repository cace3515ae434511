# Write errors undid an erasure

**Found by** the core tester (a model). A store got `EIO` for 8 s while a version died. After its restart the share was back, and a purge was confirmed.

**Cause.** The failed `Erase` had removed the entry in memory, so its repetition found nothing and succeeded. The dead log's cursor advanced, and the
restart came before the compaction that would have finished the work.

**Fix.** `Erase` also zeroes the ranges whose zeroing has failed before, and fails if that fails. Rejected: comparing all tombstones with the index at
each start, which misses moved shares.

**Cost.** The dead log waits until such a log is zeroed or rewritten. A lack of space does not stop it, because later deletions free the space.

**Test.** `TestRepeatedErasureSucceedsOnlyOnceTheBytesAreGone`.
