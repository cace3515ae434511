# A voter's crash lost its newest read records

**Found by** a reader of the manual (a model).

**Symptom.** A lookup was answered, the voter was killed within 250 ms, and the audit log had no record of the read.

**Cause.** A voter answers first, and commits its read records in batches.

**Fix.** It writes them to `data/audit-spool` before it answers, and commits them at its next start.

**Later.** The file was not synced, and only its voter read it, so a power loss, a lost disk or the voter's replacement still lost records. Now [the whole quorum syncs them](../../decisions/read-records.md).

**Test.** `test/catalog/audit_loss_test.go` and `TestPowerLossAtAnyTimeKeepsEveryUncommittedEntry`.
