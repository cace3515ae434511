# Voters of a dead zone, and recovery without a backup

## Problem

A voter was only replaced within its zone. With a zone dead, a write was acknowledged by 8 voters, a group plus 2 more were
lost, and the catalog never answered again. `status` had said "survives any 18".

## How many voters

n voters with at most v in a group survive a group plus 2 if n - v - 2 >= n/2 + 1, so n >= 2(v + 3). Four groups need 12.
Eight groups would manage with 10, but 12 also survive a second zone plus 2, and one rule is simpler than two. One greedy
selection now covers dead voters, drains, dead zones and their return. It replaces three special cases.

## Writes before the replacement

Such a write is durable on 6 of the 8 live voters, so 2 copies survive the second loss, but the quorum does not.

| Option | Result |
|---|---|
| Acknowledge, and replace after the settling time of a minute | A minute of writes that a permitted loss turns into an operator's job. |
| Wait for as many acknowledgements as would survive the loss | All 10 in a cluster of 5 groups, so the slowest voter sets every write's latency. |
| Replace after 2 s, and make puts wait until then | Chosen. In a cluster of 5 groups one dead voter delays puts by about 2 s; with one voter per group it takes two. |

Wrong guesses:

- **Silence would reveal the loss in time.** The first test acknowledged a put within the 0.5 s before the voters counted as
  silent, because the connections were refused at once. A closed connection now counts immediately, and a put compares the
  leader's present view with the one that the controller last approved.
- **An unresponsive voter would soon be a dead one.** The simulation gave one voter a disk delay of 340 ms. It was late whenever a put
  arrived and never for 2 s, so no put succeeded and nobody was replaced. A disk now counts only once it blocks for 2 s, and the
  times for which a voter delays writes add up, which also catches a crash loop.
- **Puts could always wait.** A new voter needs 4.5 minutes at 50 million files. The wait is now unbounded only where the
  second loss could leave too few voters to prove a recovery lossless, and 15 s otherwise.

## Recovery

| Option | Result |
|---|---|
| Write a backup from a survivor and restore it | Needs file copies and restarts on ten machines, and always counts as lossy. |
| Shrink to one voter, as etcd's `--force-new-cluster` does | The only copy is on one disk while the others are rebuilt. |
| A switch that lets the gate accept a plain quorum | Ends an ambiguous cold start only, and would reuse map versions and upload epochs if a commit was lost. |
| Fence the survivors, and make the best log a snapshot whose voters they are | Chosen. One path serves both cases, and no stored format changes. |

The log index jumps to the next multiple of 2^40. A missing voter may hold any later membership, and the jump makes the recovered
one newer than all of them without a new field in each record.

## Two recoveries

A flaw in the design: "fewer voters than a quorum are gone" holds on both sides of a partition with 5 voters each. The [promise check](../reviews/promise-check.md)
recovered both without confirmation, and got two catalogs. A tie-break by a fixed voter would demand confirmation in half of the true losses of
5 voters. So the command requires answers from more than half of all servers, which only one side has. The second finding was that the fenced
voters, which had not heard of the recovery, could later recover too. The command now also compares the survivors with the voters of the servers' newest map.
`TestOnlyOneSideOfAPartitionRecoversWithoutConfirmation` holds both rules.
