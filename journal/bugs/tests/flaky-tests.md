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
| `TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies`, `TestOneLyingFollowerCannotDecideALookup` | Under the race detector, with under 2 cores, they took 50 s and 20 s of their 60 s. They [still fail with one core](../catalog/overload-costs-quorum.md). `make race` leaves a quarter of the cores to such tests. They were not changed |

## A descriptor that the garbage collector closed

`TestModelSeesEveryFileOperation` failed one CI run with `mmap panics: false`. Its program kept only the number of a file's descriptor, so a collection after the file's last use closed it, and `mmap` failed before the
model saw it. A forced collection at that point reproduced the failure. The program now closes the file itself, and keeps the forced collection.
