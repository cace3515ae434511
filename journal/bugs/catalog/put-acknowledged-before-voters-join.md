# A put was acknowledged before slow voters had joined

**Found by** seeds 4 and 16 of the fault campaign, and reduced by a tester (a model).

**Symptom.** A zone was lost, and a put was acknowledged 15 s later, while the new voters still created their databases. A group plus 2 servers then ended the quorum.

**Cause.** Four rules ended the wait: 15 s, 5 failed changes, the lack of a candidate, and, for a minute, a voter that had never started.
The wait was long because a late invitation was abandoned, and each new leader removed the learners and began their copy again.

**Fix.** One rule remains, before the proposal and after the commit: the voters that answer must survive a group plus 2. Invitations and copies [continue](../../decisions/joins-without-a-timer.md) across timeouts and elections.

**Cost.** Puts wait for the whole copy, and are refused while no server can become a voter. The decision has the times.

**What remains.** A voter whose disk has blocked for less than 8 s counts as live. An election during the creation of a database loses that invitation.

**Tests.** `TestPutWaitsForSlowNewVoters`, `TestPutIsRefusedWhileEveryVoterReplacementFails`, `TestPutWaitsForTheReplacementOfAVoterThatHasNeverStarted`,
`TestJoinContinuesAcrossElections`, `TestJoinFinishesAfterEveryVoterHasRestarted`
