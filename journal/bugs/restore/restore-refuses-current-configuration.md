# A restored catalog refused the current configuration

**Found by** a tester (a model).

**Symptom.** A spare was bound at the backup, and its machine was later wiped and added as a new spare. The restored catalog kept the old configuration, and found no share in the groups that were added since.

**Cause.** It checked the addresses of the backup's spares against a configuration that the lost catalog had accepted several steps later.

**Fix.** From catalog format 6 on, that check is skipped for the leader's applied configuration after a restore, as those of removed groups were.

**Test.** `TestRestoredCatalogAcceptsAConfigurationThatReusesTheAddressOfASpare`.
