# A backup from an abandoned history erased a locked version

**Found by** [reading the code](../../reviews/keys-and-locks-code.md). No release had the bug.

**Symptom.** An operator restores an earlier backup, a version gets a lock, and the operator then restores the later backup after all. If that one had deleted the version or aborted its upload,
the version was missing afterwards, or its sources were erased when their retention ended.

**Cause.** The merge of the lock log assumed that every entry continues the backup's history. It skipped a retired version, and knew only an unfinished upload as another owner of the sources.
The random test restored such backups, but its default retention locked most versions before anything could delete them.

**Fix.** The merge reinserts a retired version whose erasure has not begun, and the pending task then spares it. It takes sources out of a retired upload, and shares them by reference with another completion
of the same upload. `TestRestoreKeepsALockedVersionThatTheBackupHasRetired` and `TestRestoreKeepsALockedVersionWhoseUploadTheBackupHasEnded` cover these.

**The remaining cases.** The backup had purged the version or its original, had begun to erase it, had replaced one of its parts, or had completed its upload with other parts.
And in every case, a task of the backup could erase the version between the restore and the merge.

| Option | Outcome |
|---|---|
| Refuse every backup from an abandoned history | The log does not record restores, and the manual promises that a newer backup can follow an older one |
| Count the owners of each segment | A new record, and a purge schedules a second task for the same owner |
| **Refuse a backup that conflicts with a locked version** | Chosen. It needs no stored state |

Until the merge has ended, no task runs and no unregistered share counts as dead or absent. The merge inserts a version only if each of its registered sources is in a list that the version can
share or take it from. Otherwise it stops for good: `accept-lost-commits` and `release-lost-shares` name the version, and keepers copy nothing from that catalog. The operator then restores the backup
of the restore before the lock, or one made since. An operator who has kept neither cannot use the refused one.

`TestBackupThatConflictsWithALockedVersionErasesNothing` has six conflicts, `TestRestoreErasesNothingBeforeTheLockSurvey` the interval, and `TestRestoreRefusesABackupThatWouldEraseALockedVersion` a cluster.
`TestEveryRestoreKeepsTheLockedVersionsOrIsRefused` passed with `-lock-seeds 400`, which are 3,200 restores, and requires that no ancestor is refused.

**Later (catalog format 6).** The model of all features met the refusal in 2 of 700 seeds, so most conflicts are now merged. A source that another completion or a retention owns gets a count of extra owners, and
its retention loses the record from which a purge would schedule a second task. A pending purge of a plain or shared version is cancelled, and one that has ended is no conflict.
Two cases are still refused: a backup from the seconds in which the version's own part list was being erased, and another completion with the same last source, under which the references of both would be stored.
`TestLockedVersionSharesItsSourcesWithTheOwnersOfAnotherHistory`, `TestRestoreKeepsALockedVersionThatTheBackupIsPurging` and `TestKnownBugBackupWithAnotherCompletionOfALockedUploadIsRefused` cover them.
