# A purge after a rollback to the second release leaves quarantined shares

**Found by** a developer (a model) who checked [C-20](../../reviews/exceptions-and-contradictions.md#contradictions) with real processes.

**Symptom.** During an upgrade, `admin check` quarantined a share. After the return to dafce1d, a purge of its key exited with 0, and the file stayed. The next upgrade erased it.

**Cause.** That release ignores `quarantine-*` files.

**Open.** Its code cannot change. Erasing such shares until the upgrade has ended was rejected: the quarantine is what keeps a wrong inference from destroying files. The rollback now has a step that deletes them.

**Closed.** A cluster now [rolls back only to 0.4.0](../../decisions/one-predecessor.md), which erases quarantined shares.
