# A move did not return to a full source

**Found by** the core tester (a model), on real processes.

**Symptom.** A full group was down beyond the grace period, and the target of its move filled. The group returned with every share, but the move
stayed on the target, and `status` reported degraded segments with all servers up.

**Cause.** The planner offered only groups that accept shares. [The earlier fix](move-does-not-return.md) corrected only the later check of room. A split had the same filter.

**Fix.** An active, intact group is also a candidate if its survey confirms every segment of the move. If some segments are already on the successor and no group has room,
a split returns the others to such a source (catalog format 4). Neither change leaves a target in that zone, so the move cannot alternate.

**Cost.** One more placement per split. A full source that lacks shares is still passed over, because it could not store them.

**Test.** `TestMoveReturnsToFullSourceThatHasItsShares`. The tester's script passes, also with puts during the move.
