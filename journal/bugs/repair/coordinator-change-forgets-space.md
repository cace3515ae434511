# A change of coordinator started a move to a group without room

**Found by** the core tester (a model).

**Symptom.** A pause of a coordinator and one more member made rebalancing move a placement to their nearly full group.

**Cause.** A new coordinator reports no spare bytes for a member that has not answered yet, and unknown space counts as room.

**Fix.** The leader keeps such a member's last value. It drops it when the member answers without one, as after a rollback to an earlier release.

**Cost.** None. A leader that is elected during the pause has no last value, and can still start the move if the members stay unknown for the settling time.

**Test.** `TestSpareBytesSurviveAChangeOfCoordinator`.
