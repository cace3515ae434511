# A gateway with many downloads discarded most of what it fetched

**Found by** the stress tester (a model). With 400 downloads on a link of 200 Mbit/s, the gateway fetched 6.7 bytes per delivered byte in place of 1.3.

**Cause.** A download's time slice of 1 s ended before its first batch arrived. It sent one block, and closed its reader with the rest of the batch and the read-ahead.

**Fix.** At the end of the slice the download pauses its read-ahead, sends what it has requested, and then releases its reservation. The ratio is 1.3 again.
Short readers for each slice were rejected, because they would discard the prefetch that overlaps the lookup.

**Cost.** The library has one more method, `Reader.PauseReadAhead`. A slice lasts until its fetches arrive. So that slow clients cannot keep their reservations, a download
still discards what its client has not accepted after 2 s of further writes.

**Test.** `TestDownloadsSendFetchedBytesBeforeReleasingReservation` had a ratio of 3.5 before.
