# Durable audit records without a leader

**Problem.** One voter held a read's record in an unsynced file for 250 ms. A power loss, a lost disk or that voter's replacement lost it. When 4 of 10 voters were killed after
24 lookups, the log had 15. A replaced voter that returned was refused, and dropped its records. Either explains the 2 of 357 reads that once lacked a record under faults; that run was not repeated.

| Option | Verdict |
|---|---|
| Commit before the answer | A further round trip, and no reads during an election |
| Sync on the one voter | Covers only the power loss |
| Every answering voter syncs and commits, and the leader removes duplicates | The leader receives 8 times the records |
| **Every answering voter syncs. One commits, and the others drop their copies when they apply that commit** | Chosen. The Raft log grows by 13 bytes per record. A copy is committed only after 2 s without a match |
| Overlap the sync with the fetch of the shares | Would hide the cost, but needs a second reply from each voter. Not built |

A lookup's quorum leaves 6 synced copies, as a commit does. Records match by the client's call ID, the caller, the key and a time within 30 s, so a lying voter or client cannot hide another read.
The same ID replaces the leader's pairing of equal listings. A query by ReadIndex (a listing, or a lookup by version ID or after a fallback) has 2 copies, and a lookup by a client of 0.4.0 has one.

The spool has two files that take turns. Rewriting one file in place, as before, would have let a torn write destroy synced records. All records that arrive during one sync share the next.

## Cost

Lookup p50 and p99 in ms, in virtual time: 10 voters, 40 clients, a round trip of 21 ms, Poisson arrivals, one run. Before the change, every cell was 21 and at most 29.

| Time of a sync | 20 lookups/s | 2,660 lookups/s |
|---|---|---|
| 1 ms | 22; 23 | 23; 24 |
| 10 ms | 31; 41 | 42; 51 |
| 30 ms | 52; 81 | 74; 90 |

So a lookup pays one sync, and two at the peak, where each voter syncs without a pause. The model has no competing reads, which lengthen a hard disk's syncs.
The lookup no longer runs on the connection's read loop. With real processes at 2,660 lookups/s and 400 commits/s, `test/benchmark/catalog` used 10% more CPU in all, in two pairs of runs (242 and 266 s; 207 and 228 s).
The machine was shared, with a load average above 240, so its latencies say nothing: their p50 ranged from 18 ms to 5.6 s. No hard disk was measured.

A voter whose disk blocks answers once the record is committed. One whose write fails answers from memory, because a cluster with full disks must serve reads.

## Cost on quiet machines

Three alternating runs against 0.4.0, [in the manual](../../docs/benchmarks.md#hard-disks), show a real cost. Concurrent 4 KB reads run at 0.82 of the earlier rate. On modelled hard disks the p99 of cold ranges rose from 61 to 110 ms,
and their flushes 2.7 times. The runs compare whole releases, so other changes may contribute. Voters whose logs do not wait behind their share disks would remove most of the latter; that is untested.

A second effect was found by reading. A client calls a voter near if its calls take under 7 ms, which now includes the sync. On hard disks no voter is then near, and the client no longer asks its own site first.

## Repetitions

At full size the voters' disks were 94% busy at 300 ranges/s: a group commit syncs without a pause at any rate above one record per sync.

| Option | Verdict |
|---|---|
| Copies in memory only | A power loss of all sites would lose who has read a file |
| Overlap the sync with the fetch | Hides nothing for a cached version, whose fetch is already beside the lookup, and leaves the disks as busy |
| Pause between syncs | On paper it frees half of the disk, for 7 ms more per lookup. The spool has one request in the disk's queue, so it already yields to a backlog. Not built |
| Copies on servers that are no voters | Six further connections and 12 seeks per read |
| **No sync for a repetition** | Chosen. The caller has the segment IDs under a committed record already, and could fetch without any lookup |

A repetition is still recorded. What a power loss of all voters can now take is the count of the last 250 ms, and the log then shows the same disclosure at most 30 s earlier.
Ranges, parts of a download and pages of a listing are repetitions. The first read of a version by a lab pays as before, so 9,000 labs that read distinct files gain nothing.

Repetitions run on the connection's read loop again. The voters commit at the same multiples of 250 ms, and the leader gathers their batches for 40 ms, so they share the log's syncs.
In virtual time, with syncs of 13 ms, zones 20 ms apart, and a lab in each zone that repeats 15 lookups/s, one run:

| Version | Syncs per voter and second: log; spool | Lookup p50; p99 in ms |
|---|---|---|
| 0.4.0 | 17; 0 | 20; 21 |
| 0.5.0 | 18; 47 | 38; 47 |
| Now | 7; 0 | 20; 21 |

A query with ReadIndex now sends its record to the other voters, and waits for a quorum. Copies from the client would have saved that round trip, but would record requests that fail.
Nearness is now judged by the transit time, which excludes the sync, or by the configured zone.

The CPU time of a 4 KB read has not returned to that of 0.4.0. With 200 objects, 256 readers and a load average near 200, one run each, it was 3.2 ms in 0.4.0, 3.8 in 0.5.0 and 3.7 now, of which
the voters took 1.0, 1.5 and 1.3. In a voter's profile the records and their copies are now 5%, the key's history 4%, and the rest of the lookup 22%. A cache of the answers since the last applied entry
could remove most of the last two for popular keys. It was not built.

### Repetitions stay unsynced

The question was reopened with the fetch from the nearest voter's answer, which hides part of a first read's sync. It hides nothing of a repetition's: that fetch already runs beside the lookup.
On modelled disks, reads that were mostly repetitions took 27 ms at the median, and first reads 55 ms, both at 84 per second (`TestOverload` with 2 and with 100 labs). No record is durable before some disk has synced,
so the promise would double the latency of ranges. A client could repeat records that it has not seen committed, but it may lose power too. The limit stays in the known issues.
