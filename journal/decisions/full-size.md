# 990 servers, 20 million files and the loss of a zone

## Question

[The earlier runs](time-breakdown.md) reached 2,660 operations/s for one minute, on 600 servers and 18,000 files, without a fault. Four things have never run, and one machine can hold none of them.

1. Does that rate last for 10 minutes on 990 servers, with 20 million files in the catalog and 9,000 labs whose connections accumulate?
2. What do reads and puts do during the loss of a zone, its return, and then the loss of a group plus 2? Is any answer wrong?
3. How long does a new voter need for that catalog under load? The manual's 2 minutes are calculated from loopback.
4. How much memory do servers and voters need?

The smallest cluster for that has 66 machines of 8 cores, one per group, and 40 more for the labs' [handshakes](many-clients.md).

## Seeding the catalog

Clients would need 16 hours for 20 million files at 346 writes/s, and their shares would not fit on the machines.

| Option | Verdict |
|---|---|
| Records on the real placements, with repair paused | Rejected: the run must include repair |
| The same with repair running | Rejected: every coordinator would retry 1.5 million lost segments, and no move could end |
| Records and generated shares | Rejected: 1.5 billion shares, at 1.5 million per server, and they would have to be codewords |
| A restore from a generated backup | Rejected: it probes for every segment, and blocks the bucket |
| Records on a placement ID that the map lacks | Chosen. Repair, moves and the scrub visit only the map's placements. The product is unchanged |

Each initial voter generates the same sorted tables before its first start: the version, segment, index entry and audit record of each file. A test checks that they equal what commits write.

**The seeded files lack shares.** They can be looked up and listed, but not read. So the run loads the voters' disks, caches and joins with 20 million files, but not the share stores, the surveys or the rebuilds,
which see only the files that labs have written. The seeded files also have no parts, and their tables start fully compacted.

## Method

[test/benchmark/fleet](../../test/benchmark/fleet/README.md) ran the servers of 8b161930 on modelled hard disks, with a page cache of 6 GB on voters. Zones were 20 ms apart, and the grace period was a minute. The network is a tunnel
with one thread per machine. The median machine lost 1 to 2% of its time to the hypervisor, and the worst two lost 25 to 60%. One of those, g03, had a voter. A lost zone or group was cut off and then killed, so it sent no resets.

Each of 600 processes had 15 labs with their own certificates. 13% of the operations overwrote the process's own files of 1 to 40 KB, 62% read them, and 25% read 1,000 files that all labs share, each with Zipf popularity.
Another 266 lookups/s asked for uniformly random seeded files. The loop is open, and a refusal counts as 30 s. Each row is one run.

**No answer was wrong** in 3.5 million operations and 350,000 lookups. Each read is checked for its bytes and against the writes that any lab of its process had seen acknowledged; no file had writers in two processes.
After each load every written file was read once: 23 of 102,000 reads failed, without a wrong answer, while two groups were unreachable. Those files were not read again. Large files were not run.

The limits are those of [the earlier tables](time-breakdown.md#method): 47 ms for a read and 74 ms for a write. A join is limited by the learner's disk, which takes the 5 GB in 25 s.

## The first load: 12 minutes, with the loss of a zone

In an open loop all machines stop together, so "half; 90%; last" is the time after the period's end at which the client machines had finished its operations. Shares are those of the median machine, disk or voter.

| Period | Half; 90%; last | Reads: p50; p99; failed | Writes | Computing: clients; servers; a voter's cores | Disks: servers; voters | Waiting for |
|---|---|---|---|---|---|---|
| 9,000 new clients, 30 s | 22; 25; 27 s | 223 ms; 30 s; 6.9% | 542 ms; 30 s; 6.6% | 60%; 43%; 1.6 | 44%; 90% | Handshakes, and the voters' permits. All failures were refusals for saturated cores |
| Healthy, 138 s | Overlaps the loss | 111; 357 ms; 0.1% | 311; 1,711 ms; 0.04% | 30%; 24%; 1.7 | 49%; **99%** | Per voter, 140 goroutines in the read log and 30 in consensus. Two overloaded machines [stayed down](../bugs/client/dials-keep-an-overloaded-machine-down.md) for part of it |
| A zone is lost, 182 s | 61; 70; 77 s | 877 ms; 39 s; 22% | **All failed** | 42%; 24%; 2.1 | 54%; 85% | New voters, and [the waiting puts' requests](../bugs/catalog/waiting-puts-saturate-the-voters.md). g47 was down beside the zone, so its placements lacked rank |
| The next 151 s | 32; 49; 78 s | **73% failed** | 99% failed | 41%; 20%; 2.7 | 45%; 74% | The same. The leader had changed 4 times, and 2.1 of 5 GB were copied after 5 minutes |
| The zone returns, 84 s | 38; 54; 77 s | 64% failed | 57% failed | 42%; 23%; 1.8 | 34%; 75% | The same, until the next election |
| Afterwards, 115 s | 28; 33; 45 s | 104; 793 ms; 0.7% | 303; 1,388 ms; 0.06% | 24%; 20%; 1.7 | 53%; 98% | The read log |

The median machine sent 0.02 to 0.07 Gbit/s in every period. The last ones were last because their operations waited for a timeout.

## With both fixes in the clients

The servers kept running. The group plus 2 came first this time, so that the slow g03 could be the lost group.

| Period | Half; 90%; last | Reads: p50; p99; failed | Writes | Computing: clients; servers; a voter's cores | Disks: servers; voters | Waiting for |
|---|---|---|---|---|---|---|
| 9,000 new clients, 84 s | 27; 29; 30 s | 289 ms; 30 s; 3.0% | 968 ms; 30 s; 2.9% | 44%; 35%; 1.5 | 46%; 93% | Permits. Two learners were still copying, and the refusals ended with the loss of g03 |
| A group with a voter is lost, plus 2, 60 s | 0.5; 1; 22 s | 151; 1,113 ms; 3 of 138,348 | 373; 1,415 ms; none | 26%; 23%; 1.7 | 52%; **99%** | 198 goroutines per voter in the read log. The two servers were rebuilt within 20 s |
| Its placements move, 22 s | 0.3; 0.9; 1.1 s | 154; 1,118 ms; none | 401; 1,399 ms; none | 25%; 22%; 1.6 | 48%; 98% | The same. About 6,900 segments had moved after 21 s |
| Its voter is replaced, 113 s | 1.3; 1.6; 2.2 s | 165; 551 ms; 11 of 261,796 | 364; 1,288 ms; none | 22%; 19%; 1.3 | 49%; 99% | The same |
| A zone is lost, 186 s | 31; 31; 31 s | 318 ms; 30 s; 2.4% | **All failed** | 25%; 20%; 1.4 | 53%; 95% | New voters. The leader handed over twice for its disk's delay |
| New clients with 12 voters and the zone down, 46 s | 0.7; 1; 1 s | 316; 858 ms; 0.04% | 458 ms; 7.3 s; 0.04% | 32%; 28%; 0.9 | 36%; 98% | Consensus and the read log. The leader was copying to further learners |
| The zone returns, 61 s | 30; 30; 30 s | **55% failed** | 30% failed | 49%; 28%; **2.9** | 32%; 87% | 670 goroutines per voter in the admission queues and 550 in consensus; [open](../bugs/catalog/zone-return-saturates-the-voters.md) |

## Joins

| Learners | Load | Rate per learner | Time for 5 GB; limit 25 s | Puts meanwhile |
|---|---|---|---|---|
| 1 | 2,660/s | 39 MB/s | 134 s, after the wait of 60 s | Proceed |
| 4 | The same, before the clients' fixes | 5 to 10 MB/s | Unfinished after 5.5 minutes | Time out |
| 5 | The same, with the fixes | 10 to 15 MB/s | About 8 minutes, extrapolated from 168 s | Time out |
| The same learners | None | 37 MB/s | 293 s in all, of which 216 s with waiting puts | |

These servers already had [the window and the readahead](../bugs/catalog/join-sends-one-chunk-per-round-trip.md) that the rehearsal called for.

**Rejected: remove the dead voters first.** 8 voters in 8 groups survive a group plus 2, so puts could resume after 3 s without a copy. But that lowers the margin against the loss of a zone plus 2, which the manual
promises never to do, and released clients make no leaderless lookups with fewer than 10 voters.

## Memory

| Process | Median peak | Largest |
|---|---|---|
| Server, with up to 9,000 connections | 0.43 GB | 0.45 GB at the 90th percentile; 1.7 GB on a learner |
| Voter | 2.3 GB | 3.3 GB, on a leader |
| 15 labs | 0.62 GB | 0.66 GB |

A voter's live heap was 1.05 GB: 0.46 GB for Pebble, 0.1 GB for TLS, and 0.19 GB for the model of its page cache. The heap's limit adds 4 times the scanned bytes, so the model may account for up to 1 GB of the peak.
This run therefore neither confirms nor refutes the planned 2 GiB.

## What stands in the way

| Gap | Measurement |
|---|---|
| Puts stop for minutes after the loss of a zone | The leader sends 4 uncompressed copies itself, beside 4,000 refusals per second, on a disk that is 95% busy. Its machine was 76% busy |
| The return of a zone saturates the voters | They use 2.9 cores each, against at most 1.7 when healthy. The cause was not shown |
| Healthy reads take 2.4 times their limit, and writes 4 times | The voters' disks are 99% busy, and most of their goroutines wait for the read log's sync. The leader handed over 11 times for disk delays of 0.5 to 2.4 s, each time during a join |
| A cold start refuses 3 to 7% | The earlier run refused none, but had no admission by the voters' cores, and a median read of 82 ms on an empty catalog |
