# A third restore within 12 days could lower the placement IDs

**Found by** a tester (a model), by reading.

**Cause.** Each restore added 2^20 to the last ID, which is otherwise the date in seconds. After two restores in one history the IDs led the clock by 12 days, and the restore of another backup went back to the date.

**Fix.** The fixed gap applies only if the clock is behind the backup's last ID.

**Cost.** A clock that is behind, but not that far, can now repeat IDs at the second restore too.

**Test.** `TestLaterRestoreOfOlderBackupHasHigherEpochs`.
