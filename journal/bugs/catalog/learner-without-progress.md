# A learner with a blocked disk kept a change of voters running for ever

**Found by** the catalog tester (a model), by reading.

**Symptom and cause.** The leader waited for a learner as long as it answered heartbeats, which it does with a blocked disk. No other change could start, and puts could wait without a bound.
The 15 s for which puts wait for one dead voter also began again with each leader.

**Fix.** The change fails once the learner has acknowledged no new chunk or entry for a minute, and the planner draws another server. The 15 s count from the voter's last answer, which a new leader knows from its polls.

**Cost.** None. A transfer still starts again after a change of leader, because the chunks come from one snapshot of the old leader's database. That costs time and loses nothing
(`TestNewLeaderRemovesTheLearnersOfItsPredecessor`). Keeping the learner as a member would pass that test and save nothing: no other voter has a view of the state at that snapshot's index, so the new leader
would still send every chunk. A resumable transfer needs such views on all voters, and was not built.

**Tests.** `TestLearnerWithABlockedDiskEndsTheChange` and `TestNewLeaderDoesNotRestartTheDelayOfWrites`.
