# The cost of a small write, a part and a range

## Problem

Small writes ran at 0.8 of the first release, and a byte cost up to twice as much in S3 parts as in one stream. Write tokens and signatures were the
suspects. Profiles cleared them: checking a token is under 1% of a small write's CPU time, and the key and the signature together 1%. Apart from fsync, the profile is flat.
The cost is per message and per fsync, on 75 servers whose caches are cold each time that they wake.

## Counts

Sums over the 75 servers, without their idle rate, from `perf stat` and `/proc`; one run each on a machine with a load average above 100. "Before" is d7ab7e8.
The least is one `epoll_wait`, read and write for each server that takes part, and for a write one `pwrite` and one `fdatasync`, on the 10 voters twice.

| Per operation | System calls: before; after; least | Wake-ups: before; after; least | fsyncs: before; after; least |
|---|---|---|---|
| 4 KB write, alone | 1,505; 1,505; 425 | 759; 811; 170 | 85; 85; 85 |
| 4 KB write, 256 at once | 143; 90; 7 | 73; 41; 3 | 7.4; 3.7; 1.3 |
| 8 MiB part, 10 at once | 3,123; 2,371; 425 | 1,527; 1,513; 170 | 64; 75; 85, or fewer if parts coincide |
| 8 MiB range, 10 at once | 1,331; 931; 240 | 439; 337; 61 | about 1, for the audit log |
| 8 MiB range, 110 at once | 2,388; 750; 240 | 463; 180; 61 | about 1 |

The least for 256 writes assumes groups of 64. From the code, and unchanged: a write generates one Ed25519 key, signs once for each 16 rows (13 times for a part), and
each server checks a token with 9 or 10 hashes and verifies no signature. A reader verifies once for each 16 rows. A write makes 2 catalog calls, the commit and its confirmation,
and a range makes 7. A 4 KB write puts 32,760 bytes on the lab's link, of which 10 KB are tokens ([write-tokens.md](write-tokens.md)).

Go's monitor thread makes 277 of the 811 wake-ups of a lone write, and 888 of the 1,513 of a part. It polls during each fsync; [small-files.md](small-files.md) has the options.

## Small writes

`coset bench --objects 2000 --size 1KB-40KB --read-share 0 --zipf 0 --concurrency 256 --duration 10s`, on an otherwise idle machine with 32 vCPUs. These are the third of
three alternating rounds, the only one in which the host took no CPU time.

| Version | Writes/s | CPU ms per write: 65 servers; 10 voters; client | Wake-ups |
|---|---|---|---|
| The first release | 5,090 | 1.93; 1.67; 1.00 | 37 |
| Fewer allocations and encodings, no groups | 4,011 | 2.53; 2.04; 1.54 | 48 |
| Groups that stay open for a quarter of the latency | 4,463 | 1.77; 1.90; 1.24 | 28 |
| For half of it | 3,776 | 1.66; 1.78; 1.12 | 25 |
| For a quarter, with `GOGC=400` | 4,395 | 1.69; 1.87; 1.15 | 28 |

The first step was not measured against its parent in one run. In an earlier run with a contended host, the parent took 3.14, 2.47 and 1.86 ms.

- The transport already held requests, but each connection on its own clock, and each write drew its own placement. A **group** shares the placement and the moment
  of sending, so that it costs a server one wake-up and one fsync at any cluster size. The delay is a sixth of the latency beyond 4 round trips, at most 25 ms, and only from 16 transfers on.
- Longer delays save more CPU time and lose throughput: the loop is closed, and only 22 of the 32 cores stay busy. An eighth and a quarter were within noise of each other.
- A larger heap gave too little for its memory. Holding catalog calls for 1 ms in place of 10 changed nothing measurable.
- With a contended host, a write of 79 ms spent 17 ms in its group, 24 on its shares, 32 on the commit and 6 on the confirmation. The 10 voters each apply every commit,
  and are 40% of the CPU time, mostly searches of Pebble's memtable and CBOR. That is the next bottleneck.
- Not built: asking the second voter beside the commit. It would save one of four round trips, but changes the code that keeps a lying leader from forging a result.

## Parts and ranges

Each transfer had an equal part of the client's memory. With 111 ranges in a gateway that is 11 rows, so a range took 18 messages of 11 KB for each server.

| Option | Verdict |
|---|---|
| Admit fewer transfers to the gateway | Rejected on paper: slow clients would hold the slots, and region queries would wait behind them |
| A lease on a large batch | Not built: it needs a measure of the caller's speed |
| Wait in order for the memory of 112 rows (chosen) | Callers free that memory, so the wait can deadlock. It ends after 1 s, and then no transfer waits for 10 s |
| From 4 transfers on, two batches for a part in place of five (chosen) | The other transfers provide the overlap |
| One batch for a part | Not built: 10 of them do not fit in a gateway's default memory |

Both changes against d7ab7e8, in CPU-seconds per GB. The mix took 24.9, 25.1 and 24.0 before, and 19.3, 16.3 and 15.1 after, although the host took more CPU time from the later runs.
Only the first pair for 10 parts had a quiet host: writes fell from 25.9 to 20.5, and reads from 14.4 to 12.6. Making the first batch of a range wait as well saved another
fifth of the servers' reads with 100 ranges.

The memory that streams keep for a retry can leave no room for a full batch if the limit is small. That costs one timeout, and the transfers then use their equal parts.

## The margin after a restart

A restart voided the survey of its whole group, and a new one takes 14 minutes at 31 million shares. The server's own share count proves nothing
([status-margin.md](status-margin.md)). But the old survey still holds for the 14 members that have not changed. The coordinator now reports it together with the slots that it no
longer covers, so the bound is 17 of 18 with the next report, whatever the number of shares. If the restarted server had missed writes, it is counted twice, and the bound is 16.
The survey is in the coordinator's memory, so the restart of a coordinator still gives 3 until the new survey ends.

## Against the targets

[benchmarks.md](../../docs/benchmarks.md#the-s3-gateway) has the gateway's figures, from 3 runs on a quiet host that alternated with d7ab7e8.

| Measure | d7ab7e8 | Now | Target |
|---|---|---|---|
| CPU time per GB in 8 MiB parts over that of one stream (now), write | 1.75 | 1.49 | 1.3 |
| The same, read | 1.19 | 1.09 | 1.1 |
| The mix, MB/s | 1,122 | 1,216 | 1.25 times MinIO's 2,164 |

A written part still costs each server an fsync and about 20 wake-ups. A catalog of 4 million files with 64 parts was not measured: at 154 bytes for each segment it
takes about 40 GB. Its lookups read one record for each part, at a hashed key, so they will depend on the page cache.
