# Three tests that were listed as flaky

**Found by** the reviewers of changed tests (models), and by one CI run. No test was changed.

| Test | Cause | Runs on a saturated machine |
|---|---|---|
| `TestLabCheckMeasuresLinkAndNamesBlockedZone` | The measurement began before the window had settled. bd12932 had already fixed that | 200 of 200 |
| `TestLocalRepairFillsTheLinksOfSeparateMachines` | The 3 failures in 120 runs were counted at d7ab7e8, where 12 new runs took 3.7 to 4.8 s. 45 runs of today's code took 3.1 to 3.8 s, against the bound of 5.33 s. By reading, the difference is 14bf0cc, which keeps two fragments in flight on a machine | 200 of 200 |
| The throttle's link model | It is deterministic, so it cannot fail CI by chance. Several of its bounds [hold only for most seeds](test-review.md#the-throttles-link-model-over-many-seeds) | |

**Open.** The model's bounds concern the share of a link and the read latency, and no result of a read or a repair. Only tuning of the controller would make them
hold for every seed, and [five designs](busy-links.md) did not. `TestKnownBugZonesShareALinkUnevenly` shows one of them, and is expected to fail.
