# A full cluster ignored added groups

**Found by** the disk tester (a model).

**Symptom.** With all disks full, an added group in every zone got no placement, and writes stayed refused.

**Cause.** The planner took the source of a move, and the size of the cluster, only from the groups that can receive.

**Fix.** Full groups count for both. If every placement has a group without space, a placement of receivers is added first, also beside a move.

**Cost.** None.

**Test.** `TestFullClusterUsesAddedGroups`
