# Fourth review of changed tests, of two quorums, and of format 5 compatibility

A model that wrote none of the changes read them, from d35bf9cf to 0f99ff70. It ran no test.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| Format 4's rolling upgrade, the repair plans of 0.4.0 with their mutant, the manual's word limits | Deleted, or moved to formats 5 and 6 | Removed on purpose; see finding 7 |
| `TestUpgradeMigratesKilledCluster` | Killed only a format 5 cluster, which needs no conversion | Was weaker. Now also kills one of 0.4.0 |
| `TestKnownBugShellIgnoresFailedCommit` | Became a passing test that required the bug | Restored |
| `commitKey` of the catalog service's tests | Retried every stale refusal | Was weaker. Now only while a server is stopped |
| The script `restore-never-rebuilds-split-segment` | Counts holders by status, and runs `accept-lost-commits` | **Weaker**; see finding 5 |
| `TestNewLeaderRemovesALearnerThatNoChangeNeeds` | 35 s instead of 10 s | Accepted: removing the learner at once was the bug |
| The voter plan's delays, `TestRecoveryAfterFailedVoterReplacementsLosesNoPut`, `TestLongStreamSurvivesLossOfGroup`, `TestIsolatedCoordinatorBesideTwoVotersIsReplaced` | Require a refusal, a wait or a replacement | The old ones asserted bugs |
| `TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies`, `TestEmptyCatalogErasesNoShare`, `TestAdviceNamesTheServersWhenOnlyTheLeaseIsMissing`, `requireDrainWaits` | Set-up for the waits for voters, leases and arbiters | The same assertions |
| `TestLockedVersionOutlastsItsPurge`, `TestRestoreProtectsSharesOfLostCommits`, `TestDeathOfRestoredSegmentReachesEveryGroup`, `checkCopySharesItsSource`, the refusals of extents and streams | Follow a fix | As strict |
| `TestBackupThatConflictsWithALockedVersionErasesNothing`, and its cluster test | Fewer conflicts | The removed cases are now tests of a successful merge |
| The mount's `background` case and `testFailedWriteKeepsOldFile` | An idle holder's death keeps the file; a larger write | Follow the second design's contract. The old input is in `testSuccessfulJobKeepsFile` |
| `TestOverloadIsRefusedAndServersKeepReserve` | 416 blocked requests instead of 448 | Exact for the new reserve, with more assertions |
| `TestStreamsAreLimitedToTwiceTheQuota` | Replaces a test of an unreleased design | Exact for the new limit |
| The audit's `removeUploadTime` | Omits the fixed suffix of a tagged upload's ID | Accepted: every random byte is still checked |
| The mutation `map-of-one-server` | Another edit | The old edit removed no safeguard |
| `TestOverloadedDisksRefuseTheSameReads` | Shares a helper | The same bound |
| `TestQuorumsShareEnoughKeepers`, the test of two standbys, the spare's rotation, the former known bugs of locks, tags and second opens | More assertions, or a shorter bound | Stricter |

The other changes add cases or follow a signature. Only new tests got skips.

## The quorums

**Registry.** Two rounds of 74 share 73 indexes, 74 and 58 share 57, and two of 132 still share 57. The loss of a group plus 2 leaves 58 and 133. So the lemma, and with it the secrecy bound, holds as before, except for finding 2.

**Keepers.** 50 and 45 of 75 share 20, of which 7 must have the entry. Both rules hold for each set of a record, and the outgoing set leaves only after the copy, so the argument holds.
The suspicion that a restored catalog could drop that set before its survey was wrong: replication starts only after the survey, and the wait fails until then.

Two limits remain. With 5 groups, a group plus 2 are 17 keepers, and the slack is 13, as in 0.5.0. A restore then misses a lock only if fewer than 7 of its 33 remaining copies are up.
The upgrade changes the keepers without a handover, so until the new ones have copied the log, a restore depends on the old ones being up.

## Format 5

Finding 1 was the only ungated difference. `revokeUnauthorizedGrants` reads the command's time where 0.5.0 reads each voter's clock. They differ only if a timed grant ends between the two, where voters of 0.5.0 already disagree.

## Findings

| | Finding | State |
|---|---|---|
| 1 | `HasRetiredVersion` assumed a version after 1,000 records in format 5 too. `setWriteDate` stores and returns that, so voters could diverge | Fixed |
| 2 | A round of 0.5.0 may share only 56 indexes with a later round of 74 | Recorded in Assumption R |
| 3 | No test migrated a format 4 catalog that was killed under load | Fixed |
| 4 | An open bug had lost its expected failure, and `commitKey` hid stale refusals | Fixed |
| 5 | The script runs `accept-lost-commits` for up to 60 s before its bound of 90 s. Its predecessor and `TestRestoreRebuildsSegmentThatIsSplitBetweenTwoGroups` read the key without that step. It also assumes the 7 shares of the stopped servers, which it used to count | Open |
| 6 | `TestEndOfTheUpgradeLeavesUninstalledGroupsOutOfTheArbiters` was deleted, but the migration now selects the first arbiters, and no migration test asserts them | Fixed |
| 7 | `TestNoExtentIsWrittenUntilTheUpgradeEnds` checked `PutOptions.Hash` across a retry. The remaining tests that set it have no retry, although `repeatStream` must not hash twice | Fixed |
