# A put after the silent loss of a voter did not survive a group plus 2 unaided

**Found by** the catalog tester (a model). It was a documented limit.

**Symptom.** One voter was paused, a put was acknowledged, and a group plus 2 voters were killed. Five of 10 voters were left, and reads needed `recover-catalog`.

**Cause.** The margin was checked only before the proposal, against a liveness that lags by an election timeout.

**Fix.** After the commit, the leader waits until the voters that have sent a Raft message since the proposal survive a group plus 2. Any message counts, and the leader sends a heartbeat at once, so a slow disk costs nothing.
Waiting for the next tick instead made `TestNoVoterDelaysPutsForLong` fail in 2 of 32 runs.

**Cost.** With 5 groups, a put on an idle cluster waits for the slowest of 10 voters instead of the sixth: at most one more round trip. A change of leader in that wait makes the client repeat the request.

**What remains.** As documented, puts stop waiting after 15 s if a lossless recovery stays possible, after 5 failed replacements, and if no server has room for a voter.
They are durable, and `recover-catalog` loses nothing. Waiting longer would break the promised bound on a put's delay. `TestRecoveryAfterFailedVoterReplacementsLosesNoPut` shows it.
A voter whose disk blocks also counts as live for 8 s, because a shorter limit would stop puts whenever a hard disk retries a sector.
`status` once counted it too, and so broke the promise that the catalog works unaided after a loss "while `status` shows no missing voter".
The leader now proposes an empty entry for each status, which counts only the voters that store it within 1 s: `TestStatusOmitsAVoterWhoseDiskHasJustBlocked`.

No rule avoids the limit. With one voter dead and no successor, 9 servers hold the catalog, and a group plus 2 leaves 5 of them. To continue unaided, 5 must be a quorum. Two sets of 5 among 9 can share a single voter, so
one lying follower could decide a lookup, and one group's old disks could hide a commit from a quorum. That rules out removing the dead voter without a successor. What is left is to acknowledge the put, or to refuse all puts
for the minutes that a large catalog needs to reach a new voter, after every death of one.

**Test.** `TestPutAfterASilentVoterLossSurvivesAGroupPlusTwoVoters`.

A put now rarely ends on exactly a quorum, so the simulation's `cold-start` episode missed the mutation `cold-start-with-quorum` in 44 seeds. The new episode `cold-start-delete`
reaches that boundary with a delete, and the mutation uses it.
