# A restore put locked versions in the order of their locks

**Found by** a tester (a model), who also saw by reading that a rewritten and locked version of a deleted key became current.

**Symptom.** Versions that were locked newest first returned in that order, and `undelete --as-of` restored the wrong one.

**Cause.** An inserted version always became the newest kept one, or the current one.

**Fix.** The log has the time of each replacement. Each step of the merge sorts the entries that it has touched by their times, and keeps a newer delete marker the latest.
The sequences of the lost history were no alternative: the backup's current version needs one below all of them.

**What remains.** One step reorders at most 10,000 entries of a key, and none below an undelete's alias.

**Tests.** `TestRestoredVersionsHaveTheOrderOfTheirWrites` and `TestRewrittenAndLockedVersionOfADeletedKeyIsNotCurrentAfterARestore`.
