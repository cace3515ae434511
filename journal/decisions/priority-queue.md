# A fixed window, or the delay controller behind a priority queue

## Problem

The throttle had become the limit of repair. On 600 servers, 16 steps per server waited in it on machines that were 20% busy, and nothing said for which limit. A group's rebuild lost seconds
at its start. On [busy links](busy-links.md) the read p99 doubled. A prototype suggested a simpler throttle: a fixed window, with repair marked for a router's priority queue.

## Method

`go run ./test/benchmark/virtual -run Links` has 75 servers, an uplink of 300 Mbit/s for each zone, a round trip of 20 ms, and readers at 30% of the busiest link. It loses a group plus 2 and rebuilds them in place.
It runs in virtual time, so it has no TCP congestion control, no packet loss and no cost of computing. `make bench-links` has those; see [Real TCP](#real-tcp).

The readers leave 24 MB/s of the busiest link, and it carries 1.55 bytes per rebuilt byte. So the roofline is 15.7 MB/s.

## Designs

Each row is one run of 145 MB. In periods of 10 s, the p99 was 70 ms healthy and 80 ms with repair paused.

| Queue | Design | MB/s | p99 |
|---|---|---|---|
| Plain | Fixed window of 130 KB per pair of zones; 4 of them are 0.7 bandwidth-delay products | 4.3 | 90 ms |
| Plain | **Delay controller (kept, the default)** | 6.0 | 94 ms |
| Priority | Delay controller with its usual target (87 MB) | 5.1 | 81 ms |
| Priority | Fixed window of 560 KB | 10.2 | 84 ms |
| Priority | **Delay controller with a target of one round trip (kept, with `repair_dscp`)** | 9.8 | 85 ms |

The kept design with `-link-priority -files 48 -phase-duration 10s` rebuilds 348 MB at 11.1 MB/s, with a p99 of 78 ms against 71 healthy and 80 paused. That misses 12 MB/s. The busiest links are 80% full,
and were no fuller with the fixed window.

Samples of every link, each 2 s, show where the rest goes in a rebuild of 174 MB. All its jobs are in flight at once, so they pass their stages together. The first 2 s open connections and windows. For 10 s the pads and shares
fill the helpers' links, while the lost zone's incoming link falls to 40%. In the last 6 s the values fill that link alone, and the others are at 20 to 70%. Jobs that are a stage apart would use both at once; that was not built.

A window of two bandwidth-delay products is a queue of one round trip, so the controller finds the fixed window by itself. The fixed one needs each link's capacity, and how many pairs of zones share it. It has no
default that suits both 300 Mbit/s and 10 Gbit/s. It was removed; commit 226b9e30 holds it.

Not built:

- **Detecting the priority queue,** from a marked and an unmarked probe. Both must leave the same host, or a fair queue looks like a priority queue, so every server needs 4 more connections. An operator who configures the routers chooses the DSCP anyway.
- **Separate connections for repair.** One that has carried a foreground message stays unmarked. The priority rows include those.

## Each change against 790e806

The same benchmark, with today's model of the network, also runs on 790e806. Each row is one run with `-files 24 -phase-duration 6s`, which rebuilds 174 MB, except the marked ones, which are from above.

| Code | Queue | MB/s | p99: healthy; paused; in the rebuild | What the row adds |
|---|---|---|---|---|
| 790e806 | Plain | 4.5 | 74; 477; 517 ms | |
| 790e806 with `repair_dscp` | Priority | 4.3 | 71; 473; 288 ms | The priority queue alone: no rate, and the reads' own retries remain |
| Lanes, the new start and [degraded reads](degraded-reads.md) (145 MB) | Plain | 6.0 | 70; 80; 94 ms | A third more rate, for 7.2 crossing bytes in place of 10.1. The p99 is that of the changed reads |
| That, with the usual target (87 MB) | Priority | 5.1 | 70; 80; 81 ms | The priority queue: the p99 of paused repair, and no rate |
| That, with a target of one round trip | Priority | 9.8 | 70; 80; 80 ms | The longer target: twice the rate |

## Real TCP

`go run ./test/benchmark/headline -groups 5 -min-size 50MB -max-size 100MB -link-rate 300 -link-load 0.3`, with and without `-link-priority`, on 32 vCPUs. The kernel had no netem, so the links add no delay, and the
ratios add 20 ms to both p99s. Each row is one run, and no read failed.

| Host | Queue | MB/s | p99: healthy; from the loss | Ratio; in the worst 20 s |
|---|---|---|---|---|
| Quiet, at 139516f7 | Priority | 11.1 | 40; 49 ms | 1.15; 1.22 |
| | Priority, with repair paused | | 41; 46 ms | 1.08 |
| | Plain | 8.3 | 40; 55 ms | 1.26; 1.36 |
| Quiet, at 790e806 | Plain | 6.7 | 39; 86 ms | 1.79 |
| Load average rising from 150 to 1,300 | Priority | 6.5 | 0.5; 2.2 s | |
| Load average 1,400 | Plain | Not done after 4 minutes; 1.0 with the controller of 819744ae | 0.8; 4.2 s | |

The target of 1.5 times healthy holds on both queues, and that of 1.1 times paused repair holds with 1.06. The rate misses 12 MB/s by 8%, and is 71% of the roofline. On a plain queue, a host without free cores all but stops repair. The likely cause is that its delays pass for the link's queue.

## 600 servers with small files

The limits: detection and the grace period take 9 of the 15 s. Reads on this one machine tolerate [3 to 4 cores](repair-pacing.md#how-much-background-work-reads-tolerate) of other work, which is about 40 CPU-seconds from
the detection to the 15th second. The rebuild cost 140 at 790e806. So both targets together need it to be over three times cheaper, and a limit on the cores only chooses between them.

| Design | From the loss | Read p99 over healthy |
|---|---|---|
| A fixed eighth of the cores, at 790e806; one run | 30.8 s | 1.40: from 5.8 to 8.2 ms. Three earlier runs gave 26 to 28 s, and 1.35 to 1.62 |
| **[The idle cores](#cores) (kept)**, at 139516f7; one run | 13.5 s | 3.04: from 6.7 to 20.4 ms. Writes: from 11 to 94 ms |
| Cores without a limit, as on separate machines: virtual time, 20 ms between zones, 4,000 files; one run | 14.8 s | 1.05: from 45 to 47 ms |

So the time is met, and the ratio is missed, and worse than at 790e806, for under half as long. It is a cost of servers that share a host. `-repair-cores 0.0067` gives the fixed eighth.
The last row is `go run ./test/benchmark/virtual -run FleetLoss -groups 40 -objects 4000 -clients 1`. Its healthy period of 5 s follows only 5 s of warm-up. With 10 groups and 66 operations/s it gave 12.7 s, and 22 to 47 ms:
there a healthy read takes one round trip, so a second one in 1% of the reads doubles the p99.

## The start

A window began at 16 KiB, took 12 probes for its base, and then grew by 1.6 in every second round trip. That took 1.1 s per link, and the pads, the values and the check each paid it on their own links.
A first change began at 64 KiB, and tripled it per round trip while the probes met no queue.

| A group on idle links, `-scenarios idle-group` | MB/s per target |
|---|---|
| Before: 103 MB; 257 MB | 33; 64 |
| No throttle: 103 MB | 119 |
| With that change: 206 MB | 105 |
| **With the slower start below (kept): 206 MB, one run** | 75 |

A first window of 256 KiB put its own queue into the first base. Starting up again after 8 rounds without a queue changed nothing measurable.

That start overshot on slow links. `TestRebuildLeavesTheLinksQueueShort` has links of 10 Mbit/s and a bound of 200 ms. Its first read crosses the links several times while the windows open.
Traces showed windows of 100 to 200 KiB, where a round trip holds 14 KB. Leases that leave the link idle, such as those of handshakes, let a window grow without a queue.

| Start; each row includes those above, from the third on | Runs | Longest read |
|---|---|---|
| Before (fca1962f) | 16 | 125 to 166 ms |
| 64 KiB, tripling | 8 | 133 to 387 ms |
| A link's window begins at 16 KiB | 8 | 97 to 253 ms |
| A handshake counts 1 KiB, not 3 | 7 | 87 to 205 ms |
| Requests of up to 3 KiB open no window, and the increment is at most a twelfth of it | 10 | 103 to 170 ms |
| **It grows only after the base's samples, and only while deliveries reach half of it (kept)** | 36 | 75 to 117 ms |

Ending the start at the first one or two delayed probes left runs of over 200 ms, and left fast or jittery links underused.

## Zones that share a link

Two zones divided a modelled link as unevenly as 1 to 4. We had blamed chance. A log of the bases showed three causes:

1. A newcomer took its first base from a link that the other had filled, and kept those samples for three drains. The first drain now replaces them.
2. The interval between drains doubled once the base exceeded 25 ms. So a base that was 5 ms too high skipped the drain that would correct it, and its load spoiled that drain for the others.
3. The increment that favors the smaller window was too weak against the steps that a reader's burst causes.

| Increment | Smaller share over larger, 100 seeds: lowest; median | p99 ratio and utilization, 4 zones, readers at 30% |
|---|---|---|
| 256 bytes | 0.30; 0.72 | 1.26, 84% |
| **1 KiB (kept)** | 0.57; 0.84 | 1.30, 90% |

The last cell is at the tests' bound of 1.3: their 10 seeds give 1.28, and these 10 others 1.30. The base also no longer counts the readers' bursts as jitter, which took about 0.04 off that ratio.
Pacing the grants of a drain was tried again, and again left too few probes under jitter. Halving the target gains 0.05 and costs a zone that is alone a tenth of the link.

## Other seeds

`-seed-offset N` shifts every seed of the model's tests. With 5 other sets of seeds at 819744ae, each set failed one or two of the 12 tests. So these bounds describe most runs, and not all:

| Bound | With other seeds |
|---|---|
| The pooled p99 ratio of 4 zones, 1.3 | 1.279 to 1.292 in three sets of 100 seeds. The test now has 100 |
| That of a fair link with 8 hosts, 1.5 | 1.491 to 1.501 in three sets of 100. The test now has 100, and no margin |
| 95% of an idle link of 40 Gbit/s and 100 ms | 8 of 60 runs miss it, with 66% at worst. A round ends the start far below the link's capacity. `TestKnownBugSomeRunsFillALongFastLinkSlowly` shows it |
| 90% of a link with 30 ms of jitter and a round trip of 20 ms | 2 of the 5 sets have such a run, with 83 and 89% |
| Two zones share a link at least 1 to 2 | One of the 5 sets has a run with 0.49 |

## Cores

A host with several servers gave repair a fixed eighth of its cores while clients were active: 0.75 cores for 15 servers on the 600-server fleet. Its arbiter now reads the idle time every 100 ms, and grants what
keeps a quarter of the cores idle, or an eighth of them if that is more. [The fixed limit](fair-links.md#the-cluster) had also protected a shaper with a queue for each host, and reads on loopback. `repair_cpu_share` still gives it.
[Above](#600-servers-with-small-files) is what the new limit costs.

## Disks

Repair yields to clients before each MiB. Longer runs after a seek gain little, in a simulation of one disk on which clients take 30% in single seeks:

| Shortest run | No repair | 1 MiB (kept) | 2 MiB | 4 MiB |
|---|---|---|---|---|
| MB/s; the disk's p99 | 21 ms | 105; 26 ms | 108; 31 ms | 113; 40 ms |

The 62 to 81 MB/s of [the earlier runs](repair-order.md) had another cause. Two of the benchmark's four helpers are voters, which also sync a record of each read, so clients took about 55% of their disks. The simulation gives 56 MB/s for that,
and a trace showed those disks busy throughout. Most of Tinmoor's groups have no voter. With `-run Rebuild/parts -server-bytes 200000000 -voters=false`, a server rebuilds at 88 MB/s and the helper is 97% busy; with
voters, at 53 to 73 MB/s. The p99 rose from 88 to 137 ms, in only 199 reads, which misses 1.2. The verification kept the disk of a voter in another group busy throughout, which may be the cause.
