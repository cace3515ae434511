# The fault campaign probed segments with other segments' lengths

**Found by** `make faults`: seeds 6, 16, 18 and 19, all with 10 groups, timed out on "segment has 0 shares" after a move.

**Cause.** The campaign removed the newer segments from a probe request, but not their elements of `Lengths`, which extents had added. A move interleaves old and new segments in an index, so a small
segment was asked for with an extent's length, and no server had that much of it.

**Wrong guesses.** That the check ran out of time among [too many placements](../catalog/splits-cause-each-other.md), and that the segment was lost. Seed 16's cluster, started again, listed no unreadable key.

**Fix.** The campaign filters the entries, and builds the request from them. Its limits are unchanged.
