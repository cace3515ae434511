# Three tests that were listed as flaky

**Found by** the reviewers of changed tests (models), and by one CI run. No test was changed.

| Test | Cause | Runs on a saturated machine |
|---|---|---|
| `TestLabCheckMeasuresLinkAndNamesBlockedZone` | The measurement began before the window had settled. bd12932 had already fixed that | 200 of 200 |
| `TestLocalRepairFillsTheLinksOfSeparateMachines` | The 3 failures in 120 runs were counted at d7ab7e8, where 12 new runs took 3.7 to 4.8 s. 45 runs of today's code took 3.1 to 3.8 s, against the bound of 5.33 s. By reading, the difference is 14bf0cc, which keeps two fragments in flight on a machine | 200 of 200 |
| The throttle's link model | It is deterministic, so it cannot fail CI by chance. Several of its bounds [hold only for most seeds](../../reviews/test-review.md#the-throttles-link-model-over-many-seeds) | |

The model's bounds concern the share of a link and the read latency, and no result of a read or a repair. [Five designs](../../decisions/busy-links.md) did not make them
hold for every seed. [A later change](../../decisions/priority-queue.md#zones-that-share-a-link) found the causes, and the tests now cover many seeds.

## A search for others

After two intermittent failures had stopped a CI run, a developer (a model) repeated the tests outside `test/interop`, each in its own process, at commits from c61155a to dd31c12.
The load average was 100 to 900 on 32 cores. No run failed.

| Tests | Count | Runs | Runs of each |
|---|---|---|---|
| Added between dea6961 and c61155a, under 0.5 CPU seconds | 106 | 4,146 | 28 to 47 |
| The same, up to 8 CPU seconds | 137 | 2,380 | 10 to 30 |
| The same, costlier | 51 | 442 | 3 to 14 |
| Of those three rows, under the race detector | 255 | 737 | 1 to 11 |
| Older ones | 733 | 929 | Mostly 1 |
| `TestReadContinuesWhileNewSharesArrive` after 343e22f | 1 | 103 | |

One pass of the new tests costs about 1,550 CPU seconds. These counts do not exclude a cluster test that fails in a few percent of its runs.

| Suspect | Result |
|---|---|
| `TestDeploymentRehearsal` | [`admin check` gave up after one probe](../catalog/check-reports-share-after-one-failed-probe.md) |
| `TestSilentServersDoNotRaiseReadP99` | It allows 9 slow reads. Of 30 runs, 26 had none, 2 had one and 2 had seven: the first six after the partition, and one 2.1 s after it. By reading, the six precede the suspicion of a preferred voter, and the other meets its replacement. Both follow from virtual timers, and not from load |
| `TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies`, `TestOneLyingFollowerCannotDecideALookup` | Under the race detector, with under 2 cores, they took 50 s and 20 s of their 60 s. They [still fail with one core](../catalog/overload-costs-quorum.md). They later failed CI, and [moved to virtual time](../../decisions/test-scheduling.md) |

## A descriptor that the garbage collector closed

`TestModelSeesEveryFileOperation` failed one CI run with `mmap panics: false`. Its program kept only the number of a file's descriptor, so a collection after the file's last use closed it, and `mmap` failed before the
model saw it. A forced collection at that point reproduced the failure. The program now closes the file itself, and keeps the forced collection.

## A queue that the window took for distance

`TestTransferDoesNotDelayColleaguesRanges/download` once measured 168 ms against a limit of 155 ms. A trace of every sample reproduced it.

**Cause.** The window subtracts a zone's distance, which is its lowest delay less that of the nearest zone. A zone's first sample is its lowest, so the late answers of a new client's
first burst seemed to have met no queue. The startup then multiplied the window by up to 7 on a full link. If a drain followed, the queue lasted into the test's first range.

**Fix.** In the startup, a distant zone's samples count only after a later call on the nearest path has returned, and they show at least that call's queue
(`TestStartupDoesNotTakeTheQueueForDistance`).

| | Runs | Window above 512 KiB | Highest p99 |
|---|---|---|---|
| Before | 52 | 11 | 169 ms |
| After | 94 | 3 | 114 ms |

**What remains.** Those 3 clients started during a drain. Before its first round, a window refills at once, and the head of that burst meets no queue.

## Failures on a saturated machine

| Test | Cause | Change |
|---|---|---|
| `TestUpgradeMigratesKilledCluster` | After a clean stop of 0.4.0, the migration refused an unapplied entry. Its kind was not recorded, and the failure was not reproduced. By reading, the likely one is a change of the voters, which the leader starts when one is slow | The migration drops one such change, and confirmations of certificates. It still refuses an unapplied move or new placement, which servers also issue without a client |
| `TestAccessControl/operate` | 13 servers missed the 2 s timeout of `doctor`, which reported them as unreachable | `status`, `doctor` and the checks of fleet changes ask again, for 8 s, each server that timed out although the catalog lists it as up |
| `TestHealthyCluster` | In real time under the race detector, 75 servers need more CPU time than they got in 2 minutes. With one shared core, two starts had not finished after 3 minutes | It runs in virtual time, with the same assertions. Most of the gateway's tests [followed](../../decisions/test-scheduling.md) |
| `TestRepairTakesWhatReadersLeave` | It never failed. One case measures 1.29 against a bound of 1.3, and two runs with different `GOMAXPROCS` gave equal results in all 16 cases | None |

## A share that reached a restarted server

`TestStandbyPrimaryGetsItsSlotForUnreadableSegments` failed one CI run, and 7 of 24 repetitions, with 2 unreadable keys in place of 3. In each, the server that was to lack three shares had the first one. The test restarted it
at once, while the writer was still open. The set-up now closes the writer first, and 40 of 40 repetitions passed. The assertions are unchanged.

## Margins under a randomized scheduler

Virtual time does not make a test deterministic: the leader, each client's order of voters and the order of goroutines vary. The race detector's build also randomizes the run queue, and some results then
have [another distribution](../repair/startup-overfills-slow-link.md). A developer (a model) logged both sides of every comparison in 296 tests, with a patched copy of testify. The values of 79 varied.
Those ran 6 to 26 times, mostly with `randomizeScheduler` set. After the fixes below, about 1,090 tests of the packages in virtual time ran once with it, and none failed.

| Test | Runs | Result |
|---|---|---|
| `TestLookupDoesNotWaitForSlowVoters` | 23 | [2 failures](../catalog/lookup-waits-for-two-slow-voters.md) |
| `TestWatchesBeyondTheMemoryOfTheVotersAreOnlyDelayed` | 14 | [1 failure](../catalog/watches-fill-their-connection.md) |
| `TestVoterRefusesQueriesBeyondItsBoundAndServesOtherCallers` | 23 | [1 failure](cluster-starts-before-its-followers.md); otherwise at most 1.16 s of 1.5 |
| `TestConcurrentLookupsShareTheSyncsOfTheSpool` | 26 | 27.4 to 28.9 ms, and once its bound of 31 ms, which is the sum of the longest waits |
| `TestUploadKeepsQueueShortOnOneNarrowPath` | 26 | 91 to 100% of the link, against 85 |
| `TestOpenEndedRangeNeitherCrawlsNorWastes` | 26 | 2.32 to 2.70 s, against 2.88 |
| `TestDistantArbiterDoesNotCloseTheWindow` | 66 | 60 to 171 MB/s, against 40 |
| `TestJoinFinishesAfterEveryVoterHasRestarted` | 26 | 3 or 4 terms, of 5 |

These counts do not exclude a failure in one run of 500.

`TestJobsFitInTheMemoryLimitWithAnyLanes` failed once after windows began to start small. Its jobs were then too small to be halved, and it passed only when the last one was a remainder.
It now starts with grown windows, and has the same limit, data and assertions. In 12 runs, 512,000 bytes became 208,896 each time.
