# An isolated coordinator in the leader's group stopped that group's repair

**Found by** the core tester (a model).

**Symptom.** With 10 groups, slot 0 of the leader's group could connect only within its group. It kept its role, and a wiped member was not rebuilt.

**Cause.** The leader received its reports, so the group was not [silent](silent-group.md). The coordinator discarded each reply, because no second voter confirmed the leader.

**Fix.** After three failed reports, a coordinator that reaches only its own group's voter stops reporting. The leader's callbacks then replace it, until it reaches a second voter.
The leader now finds silent groups in its own state, because its cached map depended on that coordinator.

**Cost.** The map shows that group as down for some seconds. With 5 groups, such a coordinator reaches two voters and still keeps its role.

**Open until [the checks by witnesses](unreachable-server-counts-as-up.md) replaced this fix.** It then ran no global repair. That breaks no promise: a partition may delay repair, reads stay right, and `doctor` reports the stall.
Extending the fix was rejected. With 5 groups, the seconds for which the map shows the group as down would lower the dimension of new files.

**Test.** `TestIsolatedCoordinatorInTheLeadersGroupIsReplaced`
