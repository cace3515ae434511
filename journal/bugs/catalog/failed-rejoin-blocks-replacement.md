# One voter whose rejoin failed blocked every replacement

**Found by** a tester (a model).

**Symptom.** A voter started without its database, behind an egress firewall or on a small disk. It was never replaced, nor was the next voter that died, and every put then timed out.
In a second case the leader invited servers of one unreachable group for ever.

**Cause.** A rejoin held the membership lock for the 10 s of each attempt, and the next attempt began within a millisecond. The planner also kept no record of failed invitations.

**Fix.** The lock covers only the commit of an entry. Joins run side by side, a failed rejoin pauses for 5 s, and none starts while a change removes that voter.
The planner avoids servers that have failed or that the leader cannot reach, and after three failures their group. [The decision](../../decisions/joins-without-a-timer.md) has the design.

**Cost.** A late server and its substitute may both receive the catalog.

**What remains.** A substitute has 40 s to overtake a slow learner, so one that becomes slow late in a large copy stays.

**Tests.** `TestFailingRejoinDelaysNoReplacement`, `TestSlowLearnerGivesWayToAFasterOne`, `TestLateLearnerIsNamedAndDelaysNoOtherChange`, `TestPlanPrefersJoiningServersAndAvoidsFailedOnes`
