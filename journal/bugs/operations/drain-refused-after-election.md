# A drain was refused just after an election

**Found by** `TestPurgeReachesTheFormerTargetOfAMove`, in about 1 of 30 runs.

**Symptom.** `coset admin drain` said that no other group of the zone is active, although all servers were up.

**Cause.** The check took its candidates from the groups' reports, which only the leader's memory holds. In the failing run the leader had 1 report of 6.

**Fix.** It takes them from the map. A report can still exclude a server, and every server must still answer the command itself.

**Test.** `TestDrainNeedsNoReportAfterAnElection`.
