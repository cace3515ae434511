# Moves and puts kept returning to nearly full groups

**Found by** the core tester (a model).

**Symptom.** A rebuild stayed on a target with room for part of a share, beside an empty group. Rebalancing moved a placement to a small group and back without end. Puts failed with "the disk is full" beside an empty placement.

**Cause.** The catalog knew only the flag `Full`. A refused share is deleted, so that flag clears within 10 s.

**Fix.** Heartbeats and group reports carry each server's spare bytes. Rebalancing needs room for the placement. An evacuation prefers such a group, and changes to one after its target has lacked room for the grace period. While some placement has room, the leader lists nearly full servers as full, so that streams and old clients avoid them too. A put that can read its input again also retries elsewhere. Keeping the server's own flag set was rejected: it refuses small files in a cluster that has no other room.

**Cost.** Two optional fields; a server of an earlier release counts as having room. A zone stays unbalanced if no placement fits, and `admin rebalance` says so. A long stream still failed if its placement filled during the put, because full servers could not end the segment from which a retry would read it.

**Test.** `TestRebuildLeavesTargetWithRoomForPartOfAShare`, `TestMoveDoesNotAlternateBetweenTargetsWithoutRoom`, `TestRebalanceSkipsGroupWithoutRoom`, `TestStreamsAvoidNearlyFullGroupsWhileOthersHaveRoom`, `TestPutOfFileLeavesPlacementWithoutRoom`. `TestLongStreamLeavesAPlacementThatFills` passes since [extents](../../decisions/extent-writer.md).
