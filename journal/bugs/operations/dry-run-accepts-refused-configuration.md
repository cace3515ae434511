# A dry run accepted a configuration that apply-config refused

**Found by** the fleet tester (a model).

**Symptom.** After five voters had changed, `apply-config --dry-run` of `rotate-ca finish` exited with 0, and the command with 2.

**Cause.** The checks of the lineage and of the state machine ran only on the leader. A file with the cluster's serial skipped all checks.

**Fix.** The command calls the same two functions as the leader, and compares the bytes at an equal serial.

**Cost.** One more call to each voter. A cluster without a lineage still has its first one checked only by the leader.

**Test.** `TestDryRunRefusesWhatTheCatalogRefuses`
