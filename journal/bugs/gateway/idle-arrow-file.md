# An idle Arrow file returned bytes of a newer version

**Found by** the gateway's developer (a model), in a search for ways in which a slow machine fails `make interop`.

**Symptom.** pyarrow read a whole file and kept it open for longer than the retention. After an overwrite, its next range came from the new version. `overwrite.sh`, whose cluster has a retention of 15 s, failed with a pause of 16 s before that range.

**Cause.** After the retention, only a range from the middle to the end counted as the continuation of a complete read.

**Fix.** For an [identified Arrow process](arrow-reread-refused.md) that has opened the earlier version and not opened the key since, every range counts, as it does after an unfinished read.

**Cost.** Such a process gets 412 for up to a day, until it sends a HEAD or a listing.

**Test.** `TestIdleArrowFileIsRefusedAfterCompleteRead`. The script with the pause passes too.

**Still open.** Other clients keep the earlier rule. One that has fetched a whole object and later requests ranges need not have a file open, and would be refused for a day.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
