# A move did not return from a full target to its source

**Found by** the core tester (a model).

**Symptom.** A group that was 80% full returned after its substitute had filled. The move stayed on the substitute, and the cluster stayed degraded. The fix for [nearly full groups](nearly-full-groups.md) introduced this.

**Cause.** The planner required room for the whole placement, also on a group that still stored most of it.

**Fix.** It counts only the segments that a group lacks.

**Cost.** A source that returns with empty disks is credited with shares that it must first rebuild. [Other groups now go first](planner-misjudges-room.md).

**Test.** `TestMoveReturnsToSourceWithRoomForTheMovedSegments`.
