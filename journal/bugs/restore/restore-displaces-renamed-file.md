# A restore lost a renamed file whose old name had a logged version

**Found by** a tester (a model), in two forms. The model of all features then found the forms with locks and undeletes.

**Symptom.** After a backup, `current` was renamed to `previous`, and a copy from another bucket or a locked version took its key. After the restore `previous` did not exist.
With versioning the file was a kept version, which expired. Without, it was lost if a second copy had been deleted.

**Cause.** Only one user of the displaced file was logged, and only for an encoded copy in a bucket without versioning.

**Fix.** `logRenamedPredecessors` logs every current user, also of kept versions, and also follows a first lock and the undelete of a logged version.
The first form of this fix lost a file when a logged user was destroyed beside an unlogged kept one (seed 2228). The restore now keeps such a user as a kept version, without tags that are newer than the backup (seed 1950).

**Cost.** Each such command scans the key's former files, and may log up to 3,000 versions. Those that do not fit in it follow as tasks.

**What remains.** The scan ends after 64 former files or 2,000 references. It does not follow the promotion of a logged version by a delete with a version ID, and it misses a user that is not current at that time.

**Tests.** `TestRestoreKeepsTheRemainingCopyOfADisplacedFileCurrent`, `TestRestoreKeepsARenamedFileCurrentThatALockedVersionHasDisplaced`, and `requireCurrentVersions` in the model of all features.
