# A failed creation of a log blocked every purge until a restart

**Found by** seed 19 of the [fault campaign](../../reviews/fault-campaign.md#runs).

**Symptom.** 30 of 150 servers did not confirm the last purge: "the file log-... was added to the share directory while the server ran".

**Cause.** If the sync of the directory failed after `createLog` had created a log, the empty file stayed and the store did not track it.
The [search for added files](added-file-outlasts-purge.md) attributed it to another program. The test gives the seed's message. That the seed
took this path is inferred from its failed syncs.

**Fix.** `createLog` removes the file. Staged and quarantined files were already removed after such a failure.

**Test.** `TestFailedWriteLeavesNoFileThatBlocksPurge`.
