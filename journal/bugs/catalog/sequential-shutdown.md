# A shutdown in sequence moved every voter into one group

**Found by** the catalog tester (a model), on 75 processes.

**Symptom.** After the servers were stopped one after another, all voters were in the last group. The loss of that group destroyed the catalog,
its rollback ran a second catalog, and a cold start with 74 servers refused.

**Cause.** The planner replaced each stopped voter after 2 s from whichever servers still ran, with no limit per group. At the next start the former
voters deleted their databases on the word of that one group.

**Fix.** `quorum.IsSafeVoterChange` is the one check: the new voters survive a group plus 2, or have no smaller margin than the old ones.
`changeVoters`, which proposes every change, applies it to the settled membership, so a plan from an outdated status cannot pass either. The planner
puts at most 2 of 10 or 3 of 12 voters into a zone and keeps dead voters otherwise. A change that is split to keep a quorum is now planned again
around the voters that stay; before, it was cut at an arbitrary point. A recovery drops only voters that do not answer, so its margin is never below that of
the live voters before it. Voters that an earlier release left in one group spread out in two or three changes.

A longer delay before a replacement was rejected: a slower shutdown would have the same result.

**Cost.** With two zones down, 9 of 12 voters run, where all 12 did. No file is readable in that state. No format or protocol changes. A cluster that an earlier
release has already shut down with its voters in one group needs all of them for its first start, or `recover-catalog --confirm`.

**Tests.** `TestCatalogSurvivesTheLossOfTheGroupThatStoppedLast`, `TestShutdownInAnyOrderKeepsTheVotersSpread`,
`TestChangeThatLosesTheMarginIsRefused` and `TestRemovedVoterKeepsItsStateUntilItsSuccessorsSurviveAGroupLoss`.
`TestConcentratedVotersSpreadOut` shows that the check does not keep concentrated voters from spreading.

**A defect of the first fix,** found by a second tester (a model). Former voters that had kept their state refused their first invitation, which failed the whole change. After
5 failures a put was acknowledged with all voters in one group, and was lost with it. A server now waits up to 2 s for its removed member to stop before it refuses. No failure count lets a put pass while a group plus 2
servers are a quorum. `TestFailedJoinsLetNoMutationPassWhileOneGroupHoldsAQuorum` shows it.
