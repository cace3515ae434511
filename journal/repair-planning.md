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
