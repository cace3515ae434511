# Planning a repair

## A move stalled at margin 0

With one group destroyed and a second one left with 12 shares, the second group's move stalled for good at "rank 54, needs 54".
A job may name an index once, so an index that only the old group stores cannot help while it is a target. The planner dropped targets
from the end of the list until the helpers sufficed. If the first target's index was one that rank k depended on, no prefix worked.

| Option | Result |
|---|---|
| Let the old group repair itself during every move | Does nothing when the missing servers are dead, and doubles the work when a lost group returns empty |
| Copy a share from the old server to the new one | Breaks the rule that no server gives a share to another. Not built |
| Choose targets greedily, first the indexes that nobody stores | Chosen. These cost no helper, and each raises the rank or completes the local parity |

Writing the planner as a pure function and checking it against the rank formula showed what else was missing:

- With two zones moving, shares that were already rebuilt in the other zone's successor did not count. They are helpers now.
- A group whose placement had a successor never repaired it, even if the successor was dead or full. Clients read from the source until
  the move commits, so the group now repairs it whenever the successor cannot satisfy the write rule.
- By reading: a target that cannot write failed the batch's first job, so no other target ever completed a large share. After a round
  without progress, suspects are left out of the targets.

The test runs every group's planner until none has work, and validates each plan as a participant would. It passed on all patterns of
holder, empty and down servers for five small codes: 19,683 twice without a move, 72,900 and 104,976 with one moving zone, and 236,196 with
two (in a move, up to the order of slots in the other zones). Three smaller sets stay in the suite, with 3,000 samples of the default code
at margins 0 to 2. With the old trimming both tests fail.

One share remains that no job can rebuild: a second copy of an index without which the rank is below k. It adds no rank, and it occurs only
while the move cannot commit anyway.

## Too few dealers with a zone down

The trunk rule took one dealer from each of 13 groups without a helper or target. With 20 groups and a zone down there are 12.

| Option | Result |
|---|---|
| Refuse clusters below 25 groups, or drop their guarantee | Weakens a promise, and leaves existing clusters stalled |
| Two dealers per group at a fixed threshold of 18 | Needs 10 groups without receivers, which uneven zones do not have |
| Compute the threshold from the plan | Chosen. It needs 11 live groups, because a trunk exposes at most two groups with receivers |

A first guess was that dealers in groups with receivers are useless. They count half, and that lowers the requirement from 15 live groups to
11. Some limit is unavoidable: with 4 live groups, 6 trunks are all traffic between groups. `cluster init` therefore refuses a cluster of 20 or more
groups with fewer than 11 outside one zone. The scheduler still uses one dealer per group whenever 13 such groups are up.

The formula equals a brute-force search over all sets of trunks on 400 random plans, and the audit finds no leak to any server with any trunk on
a small code whose dealers all share trunks. For 11 to 32 live groups, a receiver gets at most 14 dealt bytes per pad byte; 13 dealers cost 13.

## The survey delayed the first job

Workers started only after every placement had been surveyed to its end, which is 7,600 pages for 31 million segments. Each placement now has
its own survey beside the workers. Two things follow from a pass that takes long. New segments go first, or a missed write would wait for the
pass. And a restart continues at the current position and wraps around, or a member that drops a corrupt share every few minutes would keep the
end of the index from ever being probed.

The queue had one range per page. It now merges the two neighbors with the closest margins above 256 ranges. Merging only into the newest range
was tried first: it attached thousands of harmless pages to an endangered one.

## "Rebuilt shares are not stored"

A round compared the number of missing shares before and after its jobs, and gave this message to every round that had no error and no lower
number. The shares were stored. Three things raised the number or left it equal:

- A member started with an empty disk during the round, so the second probe had more targets than the first.
- A helper lost or dropped its share after the probe, so the job went on without that segment and reported success.
- All segments of the round's only batch were deleted meanwhile.

Progress is now counted per segment and index, a deletion is progress, and a helper that lost its share is named. The first two have tests.

## A slow coordinator

The coordinator of a group ran for 15 ms in every 1.2 s while one server's 300 shares of 97 kB were rebuilt, on 75 processes of a busy machine.
With slow servers merely reported down, that took 77 s, against 11 s with the coordinator dead (one run each). The role went back and forth:
the slow server missed the polls that renewed its resignation, took the role back, and ended its successor's jobs, whose verdict then began anew.

A server now stays resigned until its own delays are low, says so in its heartbeat, and an attempt ends when a participant is reported down.
Together these gave 19 s against 9 s. About 8 s of the difference pass before the first verdict, because the run starts the slowness and the loss
at the same moment. Ignoring the polls of any much slower coordinator would be quicker, but one slow fsync would then create two coordinators.

The exclusion counts live servers, not shares, so it can take the last needed share from a segment. A round that has failed for lack of rank
therefore also asks the servers that count as down.

## Slow reads after a group returns empty

Reads became slower when a lost group returned with empty disks during its moves. The scheduler is not the cause: the returning group runs no
job, and the effect remains with repair paused. In virtual time, none of 600 small reads got an error reply while the group and 2 more servers
were down, and 38 to 40 did once they were up and empty, at the cost of another round trip.
