# A voter's crash lost its newest read records

**Found by** a reader of the manual (a model).

**Symptom.** A lookup was answered, the voter was killed within 250 ms, and the audit log had no record of the read.

**Cause.** A voter answers first, and commits its read records in batches.

**Fix.** It writes them to `data/audit-spool` before it answers, and commits them at its next start.

**Open.** The file is not synced, and only its voter reads it. So a power loss, a lost disk or the voter's replacement still loses those records. An fsync would make every read wait for a disk
that a rebuild keeps busy, and would not cover the other two. Only a commit before the answer would, and that ends the promised reads during an election.

**Cost.** One unsynced write per lookup or listing, for which a stalled disk delays the answer by at most 20 ms. A crash can repeat a record. Earlier releases ignore the file.

**Test.** `TestKilledVoterKeepsItsReadRecords`. `TestKnownBugPowerLossLosesNewestReadRecords` is expected to fail.
