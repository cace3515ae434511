# A confirmed recovery in a partition discarded the other side's writes

**Found by** the catalog tester (a model). The first case was a documented limit.

**Symptom.** `recover-catalog --confirm` on 15 of 75 servers replaced the catalog in which the other 60 kept acknowledging puts, and `status` advised it.
Without `--confirm`, the command replaced a running catalog whose leader only the administrator could not reach. An interrupted lossless recovery
demanded `--confirm` when it was repeated, and a repeated lossy one reported that nothing was lost.

**Cause.** `--confirm` lowered the required number of servers to 0, and a restore required none. `status` counted a voter as cut off only with its whole group.
The plan ignored followers that had a leader. The survey reported a member that had stored a recovery as restarted.

**Fix.**

- A recovery and a restore need 46 of 75 servers, always, and the restored voters need them in their gate. Servers with empty disks count, which is the way back after a real loss.
- That leaves a quorum of voters on the smaller side. No message tells it from a dead quorum, which must stay recoverable, so it has to stop by itself. A voter now serves only within 10 s of a lineage
  exchange with 30 servers, and the new catalog waits 11 s. Group reports were rejected as the evidence: a leader that resumes after a pause reads old ones from its sockets.
  Refused connections do not count, because a firewall sends them too.
- The survey reports a follower's leader, whether the gate has ever opened, and an unfinished lossy recovery. `status` counts each voter that times out.

**Cost.** The catalog refuses with fewer than 30 of 75 servers. A restore, and a recovery without a quorum, take 11 s longer. The leader sends one small request to every server every 2 s.
The poll and the survey have new fields, which earlier releases ignore.

**What remained,** until the [arbiter groups](../../decisions/arbiter-groups.md). The lease relied on the monotonic clock, which stops in a suspension (`TestSuspendedQuorumRefusesAfterRecovery`). Without a clock, every read would have to reach 30 servers. [Mutations](partitioned-quorum-acknowledges.md) need no clock, and [replacements of running servers](replacements-of-running-servers.md) defeat the count. The lease needs at most a majority of the active servers, or adding ten groups before starting them would stop the catalog. A recovery that
relies on such groups could therefore [overlap with it](recovery-with-inactive-groups.md).

**Tests.** `TestMinorityOfServersCanNeitherRecoverNorRestore`, `TestServersWithEmptyDisksCountForARecovery`, `TestPartitionedQuorumStopsBeforeItsSuccessorServes`,
`TestRecoveryRefusesWhileAVoterHearsFromALeader`, `TestInterruptedLosslessRecoveryStaysLossless` and `TestRepeatedRecoveryReportsTheLossOfThePreviousOne`.
`TestAddedGroupsThatHaveNotStartedDoNotEndTheLease` guards the lease's upper bound.
