# The restart gate and leaderless reads

[rolled-back-group.md](rolled-back-group.md) later tightened the cold start and the rule for lookups.

## Problem

Raft assumes that a disk never forgets. A restored virtual machine, a replaced disk or a torn write-ahead log breaks that,
and a voter cannot tell from its own files. Separately, a lookup through ReadIndex waits for an election whenever the lost
group holds the leader: 534 ms at the median in `BenchmarkElection`, against a healthy lookup of under 1 ms.

## The gate

| Option | Result |
|---|---|
| No gate; rely on the overlap of two voters | Safe for one rolled-back disk. With two, and four voters that missed a write, six voters elect a leader without it. `make faults` shows this as the `restart-gate` mutation. |
| Two paths: catch up with a live leader, or in a cold start ask five voters | Not built. If the restarted voter is one of exactly six, the leader cannot confirm itself without it, so the first path needs the second anyway. |
| One path: always ask the voters, and wait until the own log reaches the highest answer | Chosen. First boot, one restart and a restart of everything run the same code. |

Wrong guesses on the way:

- **The floor could be kept for good.** It may be an uncommitted entry of a voter that then dies, and nobody could be
  elected again (`TestMinimumPositionOfADeadVoterIsRenewed`). So it is renewed after 2 s without a leader.
- **Renewing it was harmless.** While designing the campaign's `stale-quorum` fault I saw that a renewal forgets a committed
  entry as soon as its holder is silent for 2 s. Applied positions are now a lower bound that never falls.
- **Intercepting the heartbeat past the log was enough.** The library also commits up to a heartbeat's index without
  comparing logs, and an old disk can hold other entries there. Found by reading `handleHeartbeat`, not by a failure.
- **A removed voter could delete its state when it applies its removal.** The others may still be in the joint membership
  and need its vote. It now waits for six reports.

No gate can tell two rolled-back voters plus four lagging ones from a cold start with four voters down, and the second
must work. A cold start therefore waits 1 s for more than five answers, and each further answer covers one more disk.

## Leaderless reads

| Option | Result |
|---|---|
| ReadIndex only | 0.36 ms with one caller, but no lookup during an election. |
| Leader leases | Safety would depend on clocks. |
| Quorum read that fails if a voter has an unapplied entry for the key | Correct, but a hot key would fall back on most reads that overlap a write. Not built. |
| Quorum read in which such a voter waits until the entry is applied | Chosen. The wait is one commit, and is bounded by 250 ms. |

The proof is in `docs/consensus.md`. Checking it changed two details. An entry's keys must be registered before the
acknowledgement leaves, so the appender does it and not the applier. And a stamp must name at least as many voters as the
signed configuration, or one server could be a quorum of a membership that it made up.

`TestLinearizabilityUnderFaults` ran with 8 seeds, two of them under the race detector: 880 faults (power losses, wipes,
rollbacks of up to four disks, leader crashes during a replacement) and 228,000 checked operations, with no violation.

## Storage

The log and the state share one Pebble database, so applying needs no fsync of its own and a snapshot replaces both in one
ingestion. A test that cuts the power at each disk operation and keeps a random half of the unsynced changes found that
Pebble 2.1.7 creates a manifest, creates its marker and removes the old marker with a single directory sync at the end. In
2 of 3 runs that left a marker without a manifest. A file system wrapper now syncs the directory before each marker change;
15 of 15 runs passed afterwards.

## Elections under overload

With a fixed timeout of 0.5 to 1 s and a load average above 400, one campaign cluster went from term 14 to term 21 in 17 s
with no fault active: the leader's process got no CPU for longer than the timeout. A longer fixed timeout would slow every
failover. The timeout now follows the longest recent gap between messages of one term, which a dead leader never produces.
