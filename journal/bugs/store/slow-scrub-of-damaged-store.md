# The scrub of a damaged store took over 3 minutes

**Found by** seed 6 of the [fault campaign](../../reviews/fault-campaign.md#runs), once.

**Symptom.** After bit flips and truncations on a running group plus 2, one server had not completed a scrub within the campaign's 3 minutes.
It did not stall: it dropped about 300 damaged shares, between 6 and 32 in every 10 s. Until its drop, a damaged share counts as present.

**Causes.** Seed 6 passed when it was run again, on a faster disk. `TestScrubOfManyDamagedSharesNeedsFewSyncs` shows the symptom with 300 damaged shares, a pass of 4 s and syncs of 0.5 s.

| Change | The pass |
|---|---|
| None: each drop waits for `maintenanceMutex` and has its own syncs | 171 s |
| `BatchReader` collects the damaged shares, and the scrub drops them at the start of each pause | 34 s |
| The rate no longer falls with each dropped share, which had multiplied the duration by about ln n | 10 s |

Probes, the reads of a repair job and compaction had the same loop, and now drop together too.

**Rejected.** Scanning the whole log at the first damage would make a client's read wait for it. Unindexing at once and erasing later would let a crash bring back a share that was reported missing.
