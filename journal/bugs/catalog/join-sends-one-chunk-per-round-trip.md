# A new voter gets one chunk per round trip

**Found by** the rehearsal of [the run at full size](../../decisions/full-size.md).

**Symptom.** With 20 ms between zones, a million entries needed at least 7.5 s, and 32 s from a cold hard disk. Puts wait for that copy after the loss of a zone.

**Cause.** The leader waited for each chunk of 1 MiB before it sent the next. It read its tables in Pebble's requests of 256 KiB, each of which waits for a sync on a voter's disk, and the preloader omits a third of them.

**Fix.** Four chunks are in transit if the receiver offers that, which one of 0.5.0 does not. The leader reads its tables 128 MiB ahead of the scan, in requests of 4 MiB.

| A million entries to 4 learners, from a cold modelled disk; load average 250 to 450, so only a rough comparison | Seconds |
|---|---|
| Before | 32 |
| The window alone | About 30 to 70 in three runs, from the ends of the scripts. In one, the learners were called slow and got substitutes |
| Both | 11, 18, and about 30 from the end of the script |

In virtual time at a round trip of 200 ms, 24 chunks took 4.6 s, and take under 2.4 s.

**Cost.** A large read delays a sync of the leader by 20 ms, and a learner holds 3 MiB more. The leader's handovers at full size were all during joins, so the readahead may have contributed to them.

**What remains.** At full size one learner gets 39 MB/s, a fifth of its disk's rate. The code before the fix did not run there.

**Test.** `TestJoinSendsSeveralChunksPerRoundTrip`, `TestSnapshotChunkWaitsOnlyWithinTheWindow`, `TestReadaheadStaysNearTheScan`.
