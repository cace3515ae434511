# Puts wait for new voters without a timer

## Problem

[The earlier decision](voter-replacement.md) let puts proceed after 15 s, because a large catalog needs minutes to reach a new voter. The brief allows a refusal, but not that acknowledgement.
Without the timer, every restart of a join is an outage of writes, and there were three: a late invitation, an election, and a rejoin that held the lock.

## A late server

| Option | Result |
|---|---|
| Cancel it, and double the timeout (0.5.0) | With 30 s per database, attempts of 5, 10 and 20 s are wasted first. |
| Wait for it | One blocked disk stops all puts. |
| Let it continue, invite another, and take the first that is ready | Chosen. With 20 s per database on every server, the put returns within 30 s. |

The controller now plans at every step, also while a change runs, because cancelling one loses nothing. That replaced two special cases for cancelling.

## An election

| Option | Result |
|---|---|
| The former leader keeps sending | Fails when its death caused the election. |
| The learner pulls from any voter | One lying follower could give it a forged state, and two voters would then agree. |
| The new leader sends the differences to its own state | It must scan everything again, and tables with random keys differ in every chunk. |
| Every member pins its state at the entry that adds the learner | Chosen. No new entry type is needed, and a learner of 0.5.0 just starts again. |

A pinned snapshot is lost in a restart. A Pebble checkpoint would survive it, at the price of a second open database; it was not built.

## What the wait costs

With 5 groups, puts wait after the death of any voter. With one voter per group, they wait after the second death, so after the loss of a zone. Reads and deletes go on.

| Catalog | Wait |
|---|---|
| Small | 3 s, as before |
| 20 million files | About 2 minutes, from [the measured 45 MB/s](catalog-scale.md) |
| 5 million files, on 32 cores at a load average of 450 | 2 minutes 22 s from the kill, in one run of `test/benchmark/catalog` |

The figure for 20 million files is calculated, and was not measured with this design. [The run at full size](full-size.md#joins) has since measured it.
