# One ineffective revocation made a limited key's later `apply-config` runs fail

**Found by** a tester (a model), before any release had limited keys.

**Symptom.** A key revoked a lab that the root key had excluded since. Each later run exited with 5 until `update-ca`, although its own revocations took effect.

**Cause.** The file holds all revocations that the key has ever made, and the exit code judged them all.

**Fix.** A run that has an effect only warns of an ineffective revocation that the cluster's lists had before. A run without any effect still fails: otherwise the repetition of a
run that timed out would report success for a lab that keeps its access.

**Test.** `TestLimitedKeysDoTheRoutineWork`.
