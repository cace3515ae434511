# A restore never rebuilt a segment that was split between two groups

**Found by** the restore tester (a model). After a lost move and further losses, two groups of a zone each held some shares. The key stayed unreadable at rank 49, although the cluster had rank 56.

**Cause.** The locator takes one group per zone.

**Fix.** If only the union reaches rank k, the leader switches the segment to a placement of one group whose successor has the other. The move's repair reads both.
A copy between groups was rejected as a second mechanism. If both groups are draining, the target is evacuated only after the merge; at first the merge waited until one drain was cancelled (found by reading).

**Cost.** Catalog format 4, and one more placement for each such pair.

**Tests.** `TestRestoreRebuildsSegmentThatIsSplitBetweenTwoGroups` and `TestRestoreRebuildsSegmentThatIsSplitBetweenTwoDrainingGroups`.
