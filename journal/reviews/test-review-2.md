# Review of the tests and promises changed between 790e806 and ea30a13

This is a model's review; it wrote none of the changes. A script paired all 3,957 functions and variables of the test code of 790e806 with their successors,
by name and then by similarity. The review read every difference, the interop scripts, the Makefile and the manual's changes. In the manual's general shortening,
it read only the removed sentences that a search for words of promise found.

## Weakened, and now restored

| Test | What was lost | Now |
|---|---|---|
| Simulation, `wrong-shares` | Wrong key blocks on an even number of servers | Every seed has its former workload. Wrong rows are the episode `wrong-rows`. |
| `TestScrubReportsWrongZone`, `TestScrubNamesEightWrongShares` | Their errors had left the key block | `TestScrubReportsWrongKeyBlocks` |
| `TestWrongSharesAreRecoveredAndReported` | Three wrong key blocks had become one | Both cases |
| `TestUpgradeUsesOnlyAValidSummary` | Damaged logs of store format 2 | `TestConversionOfADamagedStoreKeepsTheIntactShares` |
| `TestStoresAcceptBackupFromBeforeFormat4` | Erasure after the restore of an old backup | `TestFixturesOpen` ends with a purge, except in the two oldest fixtures |
| `TestObjectCommands` | The resume size of 100 kB, and so all checkpoints | Restored |
| `TestDelayedHeartbeatResponsesCauseOneProbe` | It reset the table, so no interval expired | Virtual time |
| `requireOneCatalog` | It waited 20 s for a second catalog, not 60 s | Restored |

All pass, so none hid a bug. `docs/s3.md` had dropped three statements that still hold: the gateway writes no file data to disk, it logs refused requests,
and a write that got 503 never follows a later one. The threat model lacked the forgery of format 1 by one server at rank 54.

The purge fails on the two oldest fixtures, as designed: one needs `release-lost-shares`, and the other waits for a retention of an hour that names no key.

## Obsolete, or replaced as strictly

| Tests | Verdict |
|---|---|
| Download tracking and process inspection | The mechanism is gone. `ranges_test.go` covers each pause, gateway change and other process, and refuses more. |
| Slow clocks | The refusal is the new specification; `TestSlowClockDelaysOnlyTheNextChangeOfAKey` bounds it. |
| Cases of catalog formats 1 to 3, `coset/1`, rollbacks, live upgrades from before 0.4.0 | The branches are gone. `legacy_test.go`, `in_flight_test.go` and the migration of six fixtures cover the data. No fixture has a large file, as the live tests had. |
| `TestOperatorCannotPauseRepairIndefinitely` | An administrator now sets the limit, because an operator's would expire. The assertions are unchanged. |
| `TestAccessControl/expired` | A plain renewal must now fail, which `TestRenewalExtendsNoAccessThatWasMeantToEnd` checks. |
| Thresholds in `inactive_groups_test.go` | They still test both sides of the boundary. |
| Mutation checks | None is gone. The seven with rewritten logic, four of the audit and three of the simulation, were run, and each is still detected. |

## Known bugs of classes L, W and S

Each is an ordinary test with its assertion, a limit with its reason and sound path, or a case of a deleted format.
`TestKnownBugUnsignedReadWithoutWitnessAcceptsForgery` is a limit, and also remains an expected failure.

## Guarantees that are narrower than before, or than planned

The manual states each.

- A listing or a read by version ID has 2 copies of its audit record for 250 ms, not the planned 6. No test shows that loss.
- A copy in parts of a key onto itself, with unchanged metadata, was refused for every program. Now only s5cmd, s3cmd and `aws s3 mv` are guarded, so that mounts work.
  Another program that moves a large key onto itself deletes it.
- `aws s3`, rclone and s3cmd could not complete a copy of an unnamed prefix of an object. Only the pin prevents that now, so an `unpinned` bucket allows it.
- Several wrong key blocks need a rewrite; `admin check` used to correct them.
