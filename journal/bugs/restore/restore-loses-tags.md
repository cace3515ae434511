# A restore lost the tags of a version that was retagged or moved

**Found by** a tester (a model), and by reading for locked versions.

**Symptom.** After a restore, `find` was incomplete and the version had no readable tags. A locked version that the restore inserted had none.

**Cause.** Replaced tags died with their retention, and the lock log did not name them.

**Fix.** Tags that were set before the last backup stay registered until their version's head dies. The lock log has a version's tags, and each change of them.

**Cost.** Removed tags stay stored until the version is deleted or purged, if a backup may have them. A version keeps at most 32.

**What remains.** Tags that release 0.5.0 has erased are lost; `list-unreadable` says so.

**Tests.** `TestRestoreKeepsTheTagsOfTheBackup` and `TestAllFeaturesKeepTheInvariantsOfSharedSegments`.
