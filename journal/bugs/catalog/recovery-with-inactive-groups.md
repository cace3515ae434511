# A recovery that counted inactive groups made two catalogs

**Found by** a developer (a model), as a limit of [the lease](recovery-in-a-partition.md). The documents named only old reads. A test showed that mutations were acknowledged too.

**Symptom.** Of 7 groups, two were draining or had never reported. A quorum of voters was cut off with 38 servers. `recover-catalog --confirm` succeeded on the other 67, and both catalogs served.

**Cause.** A lease needs at most a majority of the active servers, here 38 of 75. A recovery needed 61 of all 105, so the two sets did not have to intersect.

**Fix.** Each voter reports in the survey how many servers its lease needs. A recovery that waits for leases, and `restore-catalog`, refuse until fewer than that are missing. The voter with the newest log decides.

**Cost.** With inactive groups, these commands need more servers: 68 in place of 61 here. Drained servers that are stopped may have to be started, with empty disks if need be. The survey has one more field.

**Left.** The count is the former one if no voter answers, or if the one that decides runs an earlier release or has missed the drain. The restored voters' gate does not check it.
A larger lease would close that, but then groups that were added and not started, or drained and stopped, would stop the catalog.

**Second fix.** A replicated record of [arbiter groups](../../decisions/arbiter-groups.md) replaced both counts, and closed what was left. It also ended a stall: groups that were not installed had blocked a cold start.

**Tests.** `TestRecoveryRefusesWhileMissingServersCanHoldALease`, `TestRecoveryWithUnreportedGroupsFollowsTheEndOfTheLease`, `TestRestoreWithUnreportedGroupsMakesNoSecondCatalog` and `TestUninstalledGroupsBlockNeitherAColdStartNorARecovery`.
