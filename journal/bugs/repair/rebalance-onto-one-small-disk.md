# Rebalancing took a share from healthy files

**Found by** the core tester (a model).

**Symptom.** A placement moved to a group with one small disk. Its segments stayed at 74 shares.

**Cause.** The planner ignored the target's fullest member, which is right only for an evacuation.

**Fix.** An optional move needs room on every member whose space is known. `admin rebalance` uses the same rule.

**Cost.** One small disk keeps its zone unbalanced.

**Test.** `TestRebalanceSkipsGroupWithOneSmallDisk`.
