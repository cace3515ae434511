# Timers that an election or a restart reset

**Problem.** The leader kept each group's timers in memory. With the leader paused every 14 s and a grace period of 20 s, a dead group's placements had not moved after 100 s.
At 990 servers the leader changed 8 times in 8 minutes, and the default period is 15 minutes.

| Option | Verdict |
|---|---|
| Every voter keeps the timers from the map | A restart or a new voter loses them, and the timers of space depend on reports that only the leader gets |
| The state machine computes them | The same dependence |
| The wall clock of the failure, in the map | A cold start after a long outage would move every group that is a moment late |
| **The leader attaches its timers to the tick** | Chosen. One record of about 10 bytes per healthy group. Each timer stops above its threshold, so a steady cluster writes nothing. An election loses the time without a leader, and at most 1 s more |

The record needs format 5, and a restore deletes it. A new leader still waits 5 s for the groups' reports before it moves anything.

## Every timer and budget

| Timer | Was reset by | Now |
|---|---|---|
| Grace period | An election; a moment without a receiver in the zone; a moment of maintenance | Replicated. The last two only suspend it |
| Settling time, before a group gets placements or voters | An election | Replicated |
| Time for which a move's target has been full or overcommitted | An election | Replicated |
| Rebuild deadline, 72 h | A restart or change of the coordinator | The coordinator reports the start, the leader replicates it, and the next coordinator continues |
| Delay of the first codeword scrub, 5 h, and of the verification of rebuilt shares, 39 min | A restart | Counted from the first of a series of short runs, in `state-codeword-scrub-start` |
| Disk scrub, within one log | A restart. A store with one log spent 7 days on it, and never finished with daily restarts | The pass's start is saved, and its first log after a restart is read at 1 MiB/s or more |

These were read, and need no change:

| Timer | Why |
|---|---|
| Retention, upload epochs, expiries, the budget of pauses | They use the replicated catalog time |
| Silence of a voter, before its replacement | Every voter polls the others, so a new leader knows it |
| Delay of writes for a replacement, and its count of failures | A reset makes writes wait again, which is safe. The 15 s limit also goes by the voter's silence |
| A learner's progress | An election repeats its snapshot. A slow leader keeps the leadership for 10 minutes while it has one |
| Quarantine, 7 days | Saved each minute |
| Age of an unverified share, cursors of passes and sweeps | Stored |
| Sweep, full survey, recheck of findings, scrub of the catalog's tables | A restart starts them at once |
| Abandonment of an upload's shares | A restart only keeps shares longer, until their epoch closes |
| Suspicions, backoffs, the limit of denials | A reset causes an earlier retry, or more records |

**Tests.** `test/catalog/timers_test.go`, `TestSettlingTimeSurvivesElections`, `TestTimeWithoutRoomSurvivesAnElection`, `TestShortMaintenanceDoesNotRestartTheGracePeriod` and `TestScrubOfASmallStoreEndsDespiteDailyRestarts`.
