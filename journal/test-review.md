# Review of changed tests

A fault test that fails is a reason to fix the system, and a test that is itself wrong may only be replaced by one as strict. This
is the check of that rule: a review by a model that did not write the changes. It read every change from 0d2f5db to 671237f of a test that
existed then, and ran single tests. It started no cluster of processes, so its verdicts on `test/faults`, `test/operations`,
`test/monitoring` and the headline benchmark come from reading.

## Weaker without a reason, and restored

Each stricter test passes. None found a fault in the product.

| Test | What was lost | Now |
|---|---|---|
| The campaign's `catalog-fsync` mutation | Its edit named a file that no longer syncs, so `make faults` would have failed before building it | It edits `consensus/storage/write.go`. A short run checks that all four edits apply |
| Sizes and ranges in the root package | `rowSize` was that of unsigned rows, so the cases at the end of a row or batch missed it by 240 bytes per row | It subtracts the proof |
| `TestLinearizabilityUnderFaults` | Half the requests per tick, and 12 faults drawn from 8 cases instead of 6 | 20 requests per tick and client, and 16 faults |
| `TestNoSymbolIsSentTwiceOrUnblinded` | It saw only deliveries | It sees every body, except the copies of a projection, which repeat by design |
| `requireFailure` in `repair` | An error that named no server counted as naming g00s00, which one case expects | Only a failed check may name none |
| The store's cached reads | Corrupt and truncated share files were tested only through the deleted `mmap` path | Both are in `TestCachedReadReturnsOnlyVerifiedBytes` |
| Deletion from a sealed log | The search for the deleted descriptor | It is searched for in every file outside `index/` |

## As strict, or explained by a required change

| Change | Verdict |
|---|---|
| The campaign's cold start | Stricter. `zone+2-voters` always leaves exactly a quorum. Where one group could be rolled back, it requires a refusal, then service after the confirmation, under the same history check. Elsewhere it requires service unaided, as before |
| `stale-quorum` | As strict. Maintenance only keeps the four lagging voters from being replaced before the scenario is set up |
| `waitForScrub` | As strict. It asks the servers for the same value, the start of the last complete pass |
| `holdDiskFault` without its 3 s sleep | As strict. The node restarts only after an injected disk error, and any other exit still fails |
| `TestLies` | Stricter. A logged count became assertions |
| One user agent per S3 request in the campaign | Required: the gateway refuses a range that follows the same client's HEAD of another version |
| First boot and cold start need 7 voters on 5 groups | Required by the rule for a rolled-back group. The case of 6 voters remains, on 10 groups |
| `TestGateHoldsBackAQuorumOfOldLogs` | As strict. It moved to 10 groups, because on 5 the new rule alone would refuse |
| `TestFailingLogRotationStopsTheMember` | A full disk must no longer stop a voter. `TestDiskFillsAtEachOperation` covers the rotation and more |
| The read quorum's test | Two equal answers are now required. An exhaustive test with one liar was added |
| A returning zone keeps its voters | Inverted, because a dead zone's voters must be replaced. `voter_plan_test.go` covers their departure and return |
| Monitoring's 18 and 2 survivable losses | The total now counts the catalog. The same numbers are asserted of the files alone |
| `TestIdleSchedulerSendsNothing`, `TestRateLimitChangesLive` | Stricter. They count real requests and measure the rate, in virtual time |
| Four dealer rows in `rules_test.go` | Required, so that repair runs with a zone plus 2 down. The rule is now a count of exposed dealers, checked against an exhaustive search. Local repair has no dealers |
| A moved share after `release-lost-shares` | Inverted toward safety: it stays until its segment is located. `locate_test.go` covers the release |
| Tests of `MissingCount`, `mmap`, huge pages, Reno and the CPU cost model | Deleted with their code. `repair/throttle` tests floors and operator limits |
| The store's summaries | Replaced by tests of the index, and of the upgrade from summaries |
| Holes after a restart | As strict. Single deletions keep the zeroed records that the case needs |
| The headline's guard against a stale report | As strict. It compares the server's generation instead of half its bytes, and a report with the server down counts its segments as degraded |
| A withdrawn grant; an expired certificate; the refused rotation | Required by self-renewal. The old certificate is still checked as revoked, the expired one as invalid, and the rotation as refused |
| The audit | As strict. Local repair has no blinded values, so its controls moved to a job with pads, and it has new controls of its own |
| The scheduler's tests in virtual time | As strict. `TestDownMemberIsRebuiltWhenItStarts` waits for the stall reason and asserts the count, instead of the reverse |
| Skips under `-short` | They affect only the race detector's run: three restore scenarios and four tests with lying servers, all newer than the release |
| The rewritten write path | It replaced no test. Only sizes, the protocol's name and fixtures changed |

`TestFullMemberIsNoTargetUntilItHasSpace`, which is newer than the release, now waits for the survey instead of reading it once. That
is stricter, because an absent survey used to pass as 0 missing shares.

## Weaker, and not restored

`TestTransfersFillSlowLink`, also newer than the release, first allowed no hedge, then 3 for each of four clients, then 6 in every case
with several transfers. The test was right: a client must not hedge when its own link is the cause. The last change now applies only to
4 reads at 100 Mbit/s, where 1 of 17 further runs had a hedge. There the bound tolerates a defect of the product that is still open.
The case of 32 transfers again allows none, and that of four clients 3. Neither had a hedge in 16 runs.

## Mutations

All 31 edits of the campaign, the simulation and the audit apply and compile. `linearizable-lookup` has not run in the campaign. In a
virtual-time cluster, a client in a partitioned zone got an overwritten version with it, and a refusal without it. Two tests of
`internal/consensus`, `TestLinearizabilityUnderFaults` and `TestLeaderInAMinorityNeitherCommitsNorServes`, pass with that mutation.

## Left as found

- The index may keep a deleted share's descriptor until Pebble compacts it, which a summary did not. It holds no share bytes.
- `TestExamples` now needs processes, so the race detector's short run skips it.
- Nothing tests the throttle's reader of `/proc/self/task/*/schedstat`. The reader of `/proc/stat` that it replaced had two tests.
