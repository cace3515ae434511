# CPU overload cost the quorum for 95 s (not reproduced)

**Found by** [the eleventh promise check](../../reviews/promise-check.md) (a model), with two clusters and 40 clients each on 8 cores.

**What was tried.** Each run had 2 cores of a 32-core machine whose other work gave a load average of 200 to 1,000. The first three wiped a group plus 2 voters, and then restarted all servers,
under 15 loops of `coset put` and a `coset bench` with 40 clients. In the first two, the benchmark ended at that restart. A listing with a timeout of 5 s probed the catalog.

| Run | Failed listings in a row, all servers up | Last failed listing after the restart |
|---|---|---|
| 75 servers | 1 | 20 s |
| 150 servers | 0 | 29 s |
| 150 servers, with the fix below | 2, during which the lease ended | 42 s |
| `TestFleetChangesUnderLoad` at its original 25 operations per second, with the fix | None of 4,916 operations failed | |

Each catalog returned while its load continued. The fleet test has its original load again on every machine.

**A related bug.** `TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies` and `TestOneLyingFollowerCannotDecideALookup` reached their limit of 60 s under the race detector. With half a core, their catalog
did not even finish its start in 3 of 4 runs, and that of dea6961 did in all 4.

**Cause.** Every voter without a [lease](recovery-in-a-partition.md) asked every server. At a start, and whenever the leader was late, that made ten times the TLS handshakes, which delayed every renewal.

**Fix.** Only the first serving follower renews for a late leader, and not in its first 5 s. The others copy the lease. Both tests then finished their start with half a core, in one run each.

**Cost.** If the leader and that follower reach the voters but fewer than 30 servers, the catalog refuses, although another voter might reach enough.

**What remains.** The two tests run in real time and need a minute of CPU or more under the race detector on that machine, so they fail when they get one core or less. With half a core they fail at dea6961 too. They were not changed.

**Tests.** `TestFollowersDoNotDialEveryServerForTheirFirstLease`. `TestFollowerRenewsTheLeaseWhileTheLeaderReachesOnlyVoters` guards the fallback.

**Seen again** when CI ran the race detector beside all other tests, which took 19 minutes. A put of `TestHealthyCluster/memory_limit` timed out because the catalog did not answer, at a load
average of up to 150 on 32 cores. CPU starvation is the likely cause, and is not confirmed. Those tests have since [moved to virtual time](../../decisions/test-scheduling.md).
