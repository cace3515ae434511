# `recover-catalog` left no audit record

**Found by** a tester of the library (a model).

**Symptom.** After the loss of 5 of 10 voters and a recovery, the audit log had no new record. A lossy recovery left only a `restore` without a caller.

**Cause.** A recovery rebuilds the state below the catalog's commands.

**Fix.** The survivor that rebuilds the state adds a `recover-catalog` record in the same batch, and the others get it in the snapshot. It is in no Raft log, so
voters of earlier releases cannot diverge. A mutation after the recovery was rejected: an interrupted command would omit it.

**Cost.** None. A recovery from one survivor rebuilds twice, and has two records. A survivor of an earlier release adds none.

**Test.** `TestRecoveryHasAnAuditRecord`
