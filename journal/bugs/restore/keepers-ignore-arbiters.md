# Uninstalled groups stopped locked writes and restores, and a restore could miss a lock

**Found by** a tester (a model), and by reading.

**Symptom.** With one group per zone configured but not installed, every locked write had an unknown outcome, and a restored catalog never served. From 38 groups on, one batch of `admin restart` stopped half of the keepers.
After groups were added, new keepers without the log could form a restore's quorum, and the old ones got only 200 ms more.

**Cause.** The keepers were the highest slots of all configured groups, and nothing handed the log over when they changed.

**Fix.** [The keepers follow the arbiters](../../decisions/servers-that-count.md). The survey of lost commits and `list-unreadable` ignore groups that were never installed, and `can-stop` counts the keepers.

**Cost.** A restore starts its survey about a second later, and waits for every server that is up. A change of the arbiters waits for the new keepers' copies.

**What remains.** `status` does not show how many keepers are current.

**Tests.** `TestUninstalledGroupsBlockNeitherLocksNorARestore`, `TestRestoreAsksTheKeepersOfTheNewestArbiters`, `TestSurveyNeedsAQuorumOfEachSetOfKeepers` and `TestQuorumsShareEnoughKeepers`.
