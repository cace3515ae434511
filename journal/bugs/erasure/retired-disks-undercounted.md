# Retired disks with live shares counted as harmless

**Found by** the secrecy tester (a model).

**Symptom.** `admin retired-disks` said "holds no share of an existing file" of disks that held one: after the restore of a backup from before a move to them, and when they were replaced during a put.

**Cause.** A disk counted only for the index entries that its group's placements had when it left.

**Fix.** From a restore until `release-lost-shares`, a disk that leaves counts for every present segment. So does one that is down at the release and never returns. After the release the same holds for each placement with segments that are not located yet, because no server erases their shares.
A commit counts the disks that left its placement after the map with which its write began, at the indexes that it lacks. If the client has sent a share twice, which may have reached two disks, it counts them at all indexes.

**Cost.** Both can count too much. A commit has two more optional fields. For a client of an earlier release, the disks of the whole upload epoch count; doing that for all made `TestRetiredDisksMatchTheirContents` fail in 43 of 60 runs. Format 4 has one more record, which a commit with fewer than 75 shares reads. It remained during an unended upgrade to 0.4.0; [this release has no such mode](../../decisions/one-predecessor.md) (`TestDiskRetiredDuringAPutIsCounted`).

**Test.** `TestDiskMissingAfterARestoreExposesRestoredFiles`, `TestDiskMissingAfterTheReleaseExposesUnconfirmedFiles`, `TestDiskRetiredDuringAPutExposesItsFile`, `TestDiskRetiredBeforeAPutExposesNothing`, `TestDiskRetiredBeforeAResendExposesItsFile`, `TestCommitReportsSharesResentAfterLinkFailure`.
