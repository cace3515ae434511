# A voter's crash loses its newest read records (open)

**Found by** a reader of the manual (a model).

**Symptom.** A lookup is answered, the voter is killed within 250 ms, and the audit log has no record of the read.

**Cause.** A voter answers first, and commits its read records in batches.

**Fix.** None yet. Committing the record before the answer would add a round of consensus to every read, and end reads without a leader.

**Cost.** None.

**Test.** `TestKnownBugCrashLosesNewestReadRecords`, which is expected to fail
