# A healthy coordinator left its role after a callback

**Found by** the reviewer of changed tests (a model). In 2 of 157 runs of a test without faults, slot 0 refused to start the scrub, because it was not its group's coordinator.

**Cause.** The fix for [silent groups](silent-group.md) counted the time since a member's callback, and a successful report did not reset it. A callback
is named for 5 s, so the coordinator took itself for isolated after 3 s, until its next call to the leader. No release has this bug.

**Fix.** A successful report resets that time. It costs nothing.

**Test.** `TestReportingCoordinatorKeepsItsRoleAfterACallback`.
