# A group's return split placements for minutes

**Found by** the first whole run of `make faults` after splits were added: seeds 6, 16 and 18, which have 10 groups and one object of 90 MB among small ones. No release had the bug.

**Symptom.** After a lost group had returned, the leader added 34 to 93 placements to a cluster of 4. Those seeds failed for [another reason](../tests/campaign-probes-wrong-lengths.md), and their logs showed this.

**Cause.** A group with two placements fewer than another got its deficit in bytes, by a split if no whole placement came close. A split never divides a segment, so the deficit stayed. And both parts keep
the groups of the other zones, so each split unbalanced the counts there, which started the next. Only the limit of 16 placements per group ended it.

**Fix.** Counts are balanced by whole placements. Only a group without any placement, or the relief of a full one, splits.

**Cost.** None in the planner's model: growth moves the same bytes as before.

**Test.** `TestReturnOfAGroupEndsWithFewPlacementsDespiteAHugeSegment`, which ended with 29 placements and now allows 5.
