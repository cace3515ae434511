# A backup from an abandoned history erased a locked version

**Found by** [reading the code](../../reviews/keys-and-locks-code.md). No release had the bug.

**Symptom.** An operator restores an earlier backup, a version gets a lock, and the operator then restores the later backup after all. If that one had deleted the version or aborted its upload,
the version was missing afterwards, or its sources were erased when their retention ended.

**Cause.** The merge of the lock log assumed that every entry continues the backup's history. It skipped a retired version, and knew only an unfinished upload as another owner of the sources.
The random test restored such backups, but its default retention locked most versions before anything could delete them.

**Fix.** The merge reinserts a retired version whose erasure has not begun, and the pending task then spares it. It takes sources out of a retired upload, and shares them by reference with another completion
of the same upload. `TestRestoreKeepsALockedVersionThatTheBackupHasRetired` and `TestRestoreKeepsALockedVersionWhoseUploadTheBackupHasEnded` cover these. [Narrower cases](../../reviews/keys-and-locks-code.md#open) remain.
