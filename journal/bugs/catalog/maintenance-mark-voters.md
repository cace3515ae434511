# A maintenance mark left the catalog without its margin

**Found by** the catalog tester (a model).

**Symptom.** With one running group marked for maintenance and another zone dead, the 12 voters stayed at 4, 3, 3 and 2 per group. The loss of a group plus 2
then cost the quorum, although `status` had shown no missing voter.

**Cause.** The planner took new voters only from active groups.

**Fix.** A zone gets at most 3 of 12 voters. If the active groups cannot supply the rest, running servers of groups in maintenance or in a drain do.

**Cost.** Such a group can get one more voter, which is replaced when the group stops.

**Test.** `TestGroupInMaintenanceGetsAVoterOnlyIfTheMarginNeedsIt`.
