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

# Second review: from dafce1d to ebac7df

A model that did not write the changes read every removed or altered line of a test that existed in dafce1d. The verdicts come from reading, except
where a run is named.

## Weaker, and restored by the authors

| Test | What was lost |
|---|---|
| `TestUpgrade` | That the previous release refuses the upgraded data. It now asserts that of a voter |
| `TestRepairYieldsToABulkTransfer` | That repair fills the link again within 2 s after the client's transfer, and the bound of 10 round trips |

## Weaker, and not restored

| Test | Change |
|---|---|
| `TestRepairTakesWhatReadersLeave` | It allows a p99 of 1.3 times and 65% of the link. That is stricter than the release's 55%, but the targets are 1.2 and 70% |
| `TestVerificationCostsNoRoundTripAndFewBytes` | A signed read may fetch 57 shares instead of 54, because a range now asks for 3 spares. The margin of 2% is unchanged |
| `TestUpgrade` | It starts from the second release. The first release's data is still opened from a stored cluster, but no test runs its binary |
| The simulation's `TestMutations` | Each mutation runs the episode that aims at it, and any of 100 seeds may report it. It no longer shows that ordinary seeds find the defect |
| The throttle's floors | The exact floors per margin, for links and cores, went with their code. Links and disks have ranges for an ordinary and an urgent job |

## As strict, or explained by a required change

| Change | Verdict |
|---|---|
| Hedges on a slow link, the window's fairness and utilization, read-ahead, the full disk, the service time, the restore's `lost`, the recovery's retries | Stricter: the earlier bounds are back |
| An unregistered share of a closed epoch is absent instead of dead; a replaced share is quarantined; a share file outlasts its log | Required. The tests also assert the later erasure |
| The collector's and the sweep's tests, `TestLateStatementCannotDeleteAShareThatMovedBack`, `TestOneVoterCannotDeclareALiveShareDead` | Replaced by tests with more cases |
| The scrub reports a wrong verified share instead of replacing it | Required. The tests assert the finding, and intact shares after the correction |
| The resumption of `sync` | As strict. It moved, and also covers damaged and truncated partial files |
| A blocked voter is unresponsive after 9 s instead of 3 | Required, and now bounded from both sides |
| The simulation's exemptions | They apply only to lying servers and to segments with planted wrong shares |
| `TestHedgeRatioStaysInRange` | Deleted with its code |
| The mutation `acknowledgement-of-one-server`, which was added and dropped | With that edit, `TestOneLyingFollowerCannotAcknowledgeAMutation` fails (run) |

## Last review of the throttle's and the client's tests

| Change | Result |
|---|---|
| The time limit of a local repair, widened by 3/2 for stolen CPU time | Reverted: stolen time costs about 10%. 3 of 120 runs exceed the restored limit of 5.33 s, with up to 5.64 s; the cause is unknown |
| The cores' floor, and the cases without clients and with distant zones; the scrub's count of replaced shares | Tested again |
| Repair behind a bulk transfer | It again yields within 0.5 s and stays below 4.8% of the link. It takes 0.1% until it is late, so the old lower bound of 3.2% is gone |
| A disk whose reads a step delays | Weaker: repair takes 17% of its time, and the limit is 18% instead of 10.5% |
| The bytes of a signed read | Weaker for a small file, which fetches 57 shares. A large one has the bound of 54 |

# Third review: from ebac7df to 451f395

A model that did not write the changes read every removed or altered line of a test, and every added skip.

## Weaker, and restored

| Test | What was lost | Runs after the restoration |
|---|---|---|
| `TestVotersRefuseACallerThatFollowsALaterCatalog` | The error category of all five calls, although only the mutation can have an unknown outcome | 20 of 20 pass |
| `TestThreeCoordinatedHoldersLoseNoFile` | That no share is wrong one minute after the correction. It polled instead | 5 of 5 |
| `TestCompactionCountsHolesAfterARestart` | Zeros after the last record. The other test of that case uses a file system without holes | 20 of 20 |

## The throttle's link model over many seeds

The model was rewritten and got a third random stream, after which borderline cases passed. It is deterministic, so its tests are not flaky.
But at 451f395 several bounds hold only for most seeds. No median violates a bound.

| Case | Bound | Median | Worst | Failing seeds |
|---|---|---|---|---|
| p99 ratio, a queue for each of 8 hosts | below 1.5 | 1.48 | 1.54 | 16 of 100; 0 of 20 when run ten times as long |
| The same, 30 hosts | below 1.5 | 1.35 | 1.44 | 0 of 100 |
| p99 ratio, one queue, 300 Mbit/s, readers at 30%, 4 zones | below 1.3 | 1.24 | 1.43 | 11 of 100; 1 to 4 in six other cases |
| Utilization, 300 Mbit/s, readers at 30%, 1 zone | above 0.7 | 0.73 | 0.65 | 11 of 100; 9 at 100 Mbit/s |
| The smaller of two zones' shares over the larger | above 0.5 | 0.66 | 0.24 | 8 of 30 |
| Utilization 2 s after a bulk transfer | above 0.8 | 0.83 | 0.69 | 8 of 30 |
| Utilization with jitter, worst of 6 cases | above 0.9 | 0.97 | 0.70 | 2 of 30 |

The idle link, the yielding to a bulk transfer, the urgent share and the cases at 10 Gbit/s hold for all of 30 seeds.

## Weaker, and not restored

| Test | Change |
|---|---|
| `TestOpenEndedRangeNeitherCrawlsNorWastes` | Its bound returned from 5/4 to the 4/3 of dafce1d, because the client [misses 5/4](../decisions/delay-controller.md#an-open-ended-range-on-a-slow-link) |
| `TestQueueOfOneHostStaysShort`, `TestRequestPassesOneWhoseHostHasItsShare` | Deleted with the hosts' windows. The link model no longer shows that a host with a slow uplink leaves the link to the others |
| The simulation's check of deletions | Once servers have lied, it accepts the quarantine of an unverified share that a client has reported. It does not check that the share was wrong |

## As strict, or explained by a required change

| Change | Verdict |
|---|---|
| The command line's, the repair jobs', the write token's and the lying catalog's tests in virtual time | As strict. Every case and assertion remains |
| `make test` runs only the short tests | `.ci/run` runs `make test-all`, which is the former `make test` |
| The cases of the rate ceiling and of the adaptive core limit | Deleted with their code. The fixed limit is tested with clients, without them, and for an urgent job |
| `TestLies` counts shares instead of waiting for health | Required: a finding of the scrub keeps the cluster unhealthy. Reads from the rebuilt zone must still succeed |
| The scrub's ledger has no disputes; the collector compares a moved share | Stricter. A share whose successor is missing now stays |
| `waitUntilComplete` in `test/liars` | Stricter. It exempts the outvoted servers instead of all |
| The store's tests replace only unverified shares | Required: the store refuses to replace a verified one |
| `TestConcurrentConditionalCompletion` | As strict. The request that must time out keeps its 3 s |
| The audit's explanation of masks | As strict. A relay's message must equal the sum of the words that it has |
| `TestFetchDoesNotWaitForEachPausedServer`, `TestSearchIsBoundedOnRandomWord` | As strict: 3 rounds, and exact counts |

# Fourth review: d4e910a and 4c05ea3, read by a model that did not write them

- **d4e910a, whole-second source times: as strict.** Every assertion remains, and a wrong size or a listed time before the file's second still fails the second `aws s3 sync`. No assertion used the fraction.
- **4c05ea3, `isBeingErased`: the old check was wrong, and the new one is slightly weaker than necessary.** In seed 1571 the counts fit a repair to 75 shares followed by an erasure, so both snapshots had 74. A segment that a third snapshot lists is still checked, and so is any segment if that snapshot fails.
  But a segment that was live during `status`, lost a share and died before the third snapshot is exempt from any claim, however false. Checking it against the union of both snapshots' holders would still accept the counts of seed 1571.

# Fifth review: from dea6961 to de26c65

A model that did not write the changes read every removed or altered line of a test, harness, checker or mutation that existed in dea6961, and every
`TestKnownBug` test. The verdicts come from reading, except where a run is named. No existing test got a skip.

## Weaker, and not restored

| Test | Change |
|---|---|
| The mutation `cold-start-with-quorum` | A put now rarely ends on exactly a quorum, so `cold-start` misses it. It names the episode `cold-start-delete` instead. de26c65 had lost that episode in a merge, and it was restored after this review |
| The purges of the campaign and the simulation | They run `release-lost-shares` if the error asks for it, which the fix requires. Neither checks that the request was justified, so a share that is protected in error no longer fails them |
| `SkipsBootstrapQuorum` in `clustertest`, `allowsUnsafeVoterChanges` in `consensus` | No assertion changed, but these harnesses turn off two new refusals. One test each turns them on, and clusters of processes have both |

## As strict, or required by a fix

| Change | Verdict |
|---|---|
| The history checker; `checkSwappedDownloads`; `TestUpgrade`, `TestFixturesOpen`; the flag for shared hosts | Stricter: a late change is illegal, a condition is gone, and more releases and steps are checked |
| `checkOverwriteDuringDownload` | Required. Two ranges that could join versions are now refused. One refusal is gone (run): after a 412, a GET of the whole object opens the new version, as a HEAD did |
| The gateway's round trips; the campaign's S3 ranges | Required: `If-Match` follows a 412. The bounds and the checks of the bytes are unchanged |
| `TestUnreadableShareIsDroppedOnlyWhileTheDiskWorks` without EACCES | Required: it asserted the erasure of an intact share. `access_test.go` covers that error |
| `accept-lost-commits` after a restore or a confirmed recovery | Required. Every later assertion remains |
| Two tests of `consensus` on 10 groups; a 61st server for a restore; stubs in `catalog/service` | Required by the voters' margin and the minimum of servers |
| Two tests in `lineage_test.go` | Required. They recover without the new minimum of servers, as the third release does, and keep their assertions |
| A new session in `TestRestoreFindsSharesAfterMovesAndRemovalOfGroup` | The assertion is the same. With the old session 1 of 3 runs fails, on the safe side: the key does not yet count as lost. Each real command has a new session |
| `testChangingFile`; the audit's `interruptingReader` | As strict. They pass the put's new check of the size, so that the fault still hits the transfer |
| `checkProtectedDeletes`, `searchErrors`, `TestZonesConvergeOnASharedLink`, new signatures | As strict |
| A get to the null device | Replaced by a test with a FIFO, which checks the bytes but does not go through the command line |
| Five more permitted calls in `TestOnlyEraseDestroysIntactShares` | Required by the store's fixes. The list is still exact |
| The mutations `dead-zone-voters` and "a client ignores entropy_device" | The same defects in rewritten code |

## Tests of known bugs

Each shows the bug of its row, for one of the row's triggers. The test of uneven links does not show the delayed reads, and that of the audit log has no control without a crash.
Five would also have passed after an unrelated error, and now check the error or a control: the delayed request, the access log, the partial read, the silent stream and the full disk.

## Earlier changes after a failure

| Change | Verdict |
|---|---|
| The scrub's test without drained groups (7eb97f7) | The old test was wrong. Of 157 runs none exceeded 2 minutes, but the second pass took up to 88 s, since it covers the writes during the first. 11 ended in 9.2 s, below the bound of 10 s, which assumes one coordinator although the limit is per group. 2 showed [a new bug](../bugs/repair/reporting-coordinator-leaves-role.md). The present test passed 60 of 60 |
| Dying segments in the simulation (dea6961) | As strict as two snapshots allow. The claim is checked against the union of their holders, and only if a third shows the segment dead |
| Quarantines in the simulation (602e3e0) | It needed earlier liars, an unverified share and a client's report, but not that the share was wrong. The checker now also compares the quarantined bytes with the codeword of the honest servers' verified shares, as soon as those have rank k. It reported planted quarantines of right shares, and accepted those of wrong ones; 16 seeds of `liars` passed without reaching that case |
| The store's search (376648d) | The old case was wrong: no history yields its copy |
| The fleet test's load | The same on 10 or more cores, and so in CI |
| The dropped mutation (1e2d438) | `TestOneLyingFollowerCannotAcknowledgeAMutation` covers it; the simulation does not |
| An open-ended range within 5/4 | Not restored: 1 of 65 runs exceeds it, by 8 ms. It concerns only speed |
| Repair within 10.5% of a disk's time | Not restored: it takes 17% (run). It concerns only speed, as do the deleted tests of slow uplinks |

# Sixth review: from fb42fc8 to 9de8c8f

A model that did not write the changes read every removed or altered line of a test, harness, checker or mutation. "Run" means that it
also undid the fix, or varied the test, in an overlay.

## Weaker, and restored

| Test | Change |
|---|---|
| `TestPartitionedQuorumAcknowledgesNoDeleteThatARecoveryLoses` | It slept for 10 ms after the partition. That avoided a remaining case of the bug: messages in transit confirmed a delete, which a recovery lost (run). 709541c fixes that and removes the sleep |
| `TestVersioningMatchesModel` | It looked for leftover records only after a bucket's deletion in format 3. It does so in format 4 again |
| The simulation's margin without superseded segments | The exemption is required, but it trusts a flag of the report. `TestSupersededVersionDoesNotCountAsUnreadable` now fails if `status` omits a readable one. A truncated page now exempts nothing. A failed query still skips that segment once |

## As strict, or required by a fix

| Change | Verdict |
|---|---|
| The simulation's quarantines | Stricter. A share that is undecided at the end passes, as all did before. No test in CI plants a wrong quarantine |
| `startServersForRecovery` | Required by the minimum of 46 servers. It starts none if enough run, and none with catalog state |
| The third edit of `holders-outside-placement` | Required. Seed 3 detects the mutation and passes without it. Each of the three edits alone fails a unit test (run) |
| `assert` in `TestRealSizes` | As strict. A wrong error still fails the test, and the scan now follows |
| The fleet test's load | Stricter below 10 cores, and otherwise the same |
| 17 s of sleep in `TestUncommittedShareBlocksNoPurgeAfterUpgrade` | Required by the abandon timeout. It fails without the fix (run) |
| The other successors of `TestKnownBug` tests | Each has the same or a stricter assertion. Five of the bugs keep a narrower case, with its own test. The search for added files is [skipped after a slow one](../bugs/erasure/added-file-outlasts-purge.md), which has no test |
| `checkStaleMD5`, `checkRecovery`, the test of key blocks, the lists of erasing calls and of an operator's methods | Required. The cases remain, and the lists are still exact |
| The set-up of the test with a lying follower, the stubs of `MarkDelete`, an added nil argument in the tests of placement plans, a helper of `link_test.go`, and two skips under `-short` | Accepted, by reading |

`TestRetiredDisksMatchTheirContents` was unchanged, and failed in 43 of 60 runs. [The product was wrong](../bugs/erasure/retired-disks-undercounted.md).

## Tests that fail without their fixes (run)

`TestRenameDetectsChangeAfterTheLastCheck`, `TestRefusedLeaseMeansUnknownWriter`, `TestStalledDeviceFailsEveryFillUntilItAnswers`, `TestDownloadReplacesEachHardLink`,
`TestSyncAcceptsOpenFileWithTheContentsOfItsKey`, `TestSpecialFileIsWrittenDirectly`, `TestQuarantineWithoutSpaceBlocksNoPurge`, `TestErasureIsConfirmedAlthoughNoLogCanBeCreated`,
`TestFileAddedToRunningStoreKeepsPurgeUnconfirmed`, `TestLogOverwrittenByOlderCopyIsErasedAgain` and `TestDamagedLogOnFullDiskBlocksNoPurge`.
So does `TestSyncLeavesNoPartsOfKeyPurgedDuringTheRun`, but it missed the check after the creation of the upload. It now covers that too.

# Seventh review: from c61155a to 2f66a74

A model that did not write the changes read the whole difference of the tests and the product. The verdicts are by reading, unless marked "run".

| Change | Verdict |
|---|---|
| `rewrite genomes/large` in `TestUpgrade` | Weaker, and restored. `admin check` no longer saw a share that the previous release wrote. ac4bf15 puts a separate file instead |
| `TestDrainRefusesPlacementThatFitsOnNoSingleGroup` runs before format 4 | Not required since 2f66a74. `TestDrainDoesNotRelyOnASplit` covers format 4 |
| `TestRebuildSplitsPlacementThatFitsOnNoSingleGroup` replaces its known-bug test | Stricter: it compares the planned changes |
| `RecordScrubRequest` in the list of an operator's mutations | Required. The mutation only adds an audit record, and the list is still exact |
| The tests of late S3 attempts in 6c5ce82 | Required, and stricter on safety: they had required a late repetition to replace a newer write. A slow clock's repeated refusal is now a known bug |
| The output that `requireSplitMove` matches | Looser, and required: the repeated drain may warn |
| The interval between dials in `TestReadContinuesWhileNewSharesArrive` | Stricter |
| The bcftools test fails on another version in CI, and `make upgrade` runs a known-bug test | Stricter |
| Stack dumps of stalled bubbles are 20 s apart | As strict. A deadlock may be named later, and still fails |
| `plannedVoters.hasRoom`, `runWithGateway`, `signRequest`, `getWriteOnlyUploadMD5`, `runConfiguredSpaceFixture`, `setSourceMissingCount` | The existing cases and assertions are unchanged |

No new test has a check that cannot fail. `TestKnownBugTLSDownloadsExceedMemoryLimit` measures 83 MB against its bound of 64 MB (run once).
Each change of the catalog's state machine takes effect only in format 4.
