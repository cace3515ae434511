# A power loss that destroyed a group plus 2 needed a confirmed recovery

**Found by** the catalog tester (a model). It was a documented limit.

**Symptom.** All 75 servers ran, 4 of the 10 voters with empty disks, and the catalog refused until `recover-catalog --confirm`.

**Cause.** The gate took an empty voter for a silent one, and 6 restarted voters do not exclude a rolled-back group.

**Fix.** The gate also passes if a quorum answers with state, every other voter's server answers without, and those are one group plus at most 2 servers. The promise covers one group with lost or old disks,
and the empty disks show which. A voter that deleted its state after its removal is empty too, but then a later lineage keeps the gate closed.

**The refusal that stays.** Take two histories of voters in groups A to E. In the first, all hold the last commit, and A, B1 and C1 are destroyed. In the second, the commit is on A, B1, C1 and D, the power
fails, D is rolled back, and A, B1 and C1 are slow to start. The 6 voters that answer see the same in both, and the second is within the promise. Starting would lose its commit, so the gate refuses while a
missing voter is silent. Starting those servers with empty disks ends the wait. `TestColdStartWithoutAGroupPlusTwoVotersNeedsAConfirmation` shows it.

A second reading confirmed the argument and its premise, that only voters record commits. The second history cannot be excluded by a larger write quorum: deletes must succeed at once while E, B2 and C2 are down, which leaves exactly those 6.
The other servers could tell the histories apart only if 46 of them synced every such commit and every vote before it took effect. That is a second quorum beside Raft's, which would stop the catalog with 30 to 45 servers and add
46 fsyncs to each degraded commit, to avoid a refusal that loses nothing. It was not built.

**Cost.** If a second group is rolled back in addition to that loss, and a commit was on exactly those 6 voters, the catalog now starts without it and without a confirmation. No disk holds that commit.

**Test.** `TestColdStartAfterAGroupPlusTwoVotersHaveLostTheirDisks`, which checks the refusal too.
