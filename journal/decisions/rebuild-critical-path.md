# What a rebuild's jobs wait for on separate machines

## Questions

With one server per machine, 0.5.0 rebuilds a server at 82 MB/s and a group at 11 MB/s per target. One machine cannot say why, because its cores saturate first, and virtual time predicts 126 and 75.

1. Which message arrives last in each step of a job, and from which machine?
2. Do the links' windows limit a group's rebuild, or does the slowest machine?
3. What is the read p99 beside a server's rebuild, with capped disks at 30% and at 70%?

The smallest cluster for these has one placement on 75 machines, 7 more groups of zone 0 on one machine each, and 5 gateways.

A group's rebuild loads the same 60 helpers there that Tinmoor spreads over 480. So a second cluster asks what 40 groups reach: the lost group has 15 machines, and each other group one of 8 cores.

## Method

Group 0 and the other groups of its zone had 4 cores per machine, and the other servers 2. Zones were 20 ms apart. Each server held 3.8 GB, stored in S3 parts of 8 MiB by gateways that a patch restricted to one placement.
The build logged when each inbox of each job was complete, and who filled it last. It could also change a setting every 15 s, so that two designs alternate within one rebuild.

The machines differ: at any time 5 to 10 of them lost 20 to 60% of their time to the hypervisor, and which ones changed within minutes. So a row below is good to about a fifth.

## Roofline

| Resource | Measured | Bytes per rebuilt byte of a target | Limit |
|---|---|---|---|
| Network: all 75 machines send and receive across zones at once, without TLS | 205 MB/s for the median machine, and 85 for the slowest | A dealer that is also a helper sends 6.3. With rotating roles every helper sends and receives 2.9 | A group: 33 MB/s with fixed roles, 70 with rotating ones |
| The 2 cores of a helper, with the tunnel and TLS | 0.97 cores at 27 MB/s | | A group: 56 MB/s, and half of that on the slow machines |
| A disk at 200 MiB/s | | 1 | A server: 210 MB/s |
| The same with 150 operations per second | A request has at most 1,016 KiB, and the cap also counts sequential ones | | A server: 127 to 150 MB/s. With clients at 30%, 89 to 105 |

## Where a job's time went

Medians in ms from the start of the job, for the median participant and for the last one, before any change:

| Rebuild | Prepare | Read | Pads | Blinded lanes | Masked values | Targets' lanes | Running jobs | MB/s |
|---|---|---|---|---|---|---|---|---|
| A server, jobs of 8 MiB | 30 | 37; 94 | 39; 134 | 223; 259 | | 288 | 5.6 | 112 |
| A group, jobs of 8 MiB | 49 | 6; 73 | 288; 493 | 411; 574 | 689; 945 | 1,131 | 3.2 | 18 |

- In the server's rebuild, one machine with stolen time was the last to get its pads in 352 of 483 jobs.
- **The links' windows were not the limit.** They had opened to 60 MB, with 10 MB in flight. Senders wait in `admitLink` because their requests share the machine's queue with their own fragments.
- Two dealers were last in 91 of 98 global jobs. They moved 128 MB/s and the median helper 41, on 0.6 of its 2 cores.

## Designs for a group

| Design | MB/s per target, in periods of 15 s |
|---|---|
| As before; with jobs of 4 MiB | 18; 19 and 13 |
| No throttle | 20 |
| Twice the window | 14; without the throttle 13; while one helper was very slow, 4 |
| Rotating dealers and collectors | 16 to 18; with jobs of 2 MiB, 16 |
| Rotation and twice the window; four times | 31, 20, 24; 30 |
| Rotation, with a window per server | 17 |
| Slow servers lose their roles, without rotation | 21 to 23 |
| Both | 21 to 22; with jobs of 2 MiB, 23 to 27 |
| **Both, and a server leaves the window with its reply (kept)** | 26 to 29; with jobs of 2 MiB, 25 to 30 |
| The same with grants of 8 MiB, which save round trips to the arbiter | 26 to 29 |

**Wrong guesses.** The throttle and the size of its grants cost nothing measurable. More jobs alone made it worse, because they only queued at the same dealers.

The window now charges each server what it reserves. That replaced three windows and two estimates of the busiest participant. A summed inbox reserves one message in place of all: fragments are at most 1 MiB, and the transport already counts them.

## Finding the slow machine

| Signal | Verdict |
|---|---|
| The longest wait in the throttle | The old rule. It misses a slow receiver, and a sender that waits for acknowledgements |
| The time of each reply, or the last sender of an inbox | Not built. Both also grow with the delays of earlier steps, so a slow processing node makes its collector look slow to 15 targets |
| **Each participant's slowest step, with its receiver (kept)** | A step starts when its inputs are complete. The server that several slow steps have in common is the slow one |
| Any one outlier makes a server slow | Nearly every machine was named within 2 minutes, and the list changed every few seconds |
| **Outliers that add up to 2 s, the two worst of a group (kept)** | It named the machines with the most stolen time |
| A slow server returns after 30 s, then 60 | With a machine limited to 100 Mbit/s, the rate fell to nothing for 6 s, recovered to 21, and fell again for 12 s when it returned. **Kept: after ten times its delay** |

A machine that lost 5% of its packets cost nothing visible, with BBR. When the machine of a whole group of outside dealers was slow, two replacements in the same group were as slow, and a server's rebuild fell to 55 MB/s.
So a group with two slow servers is passed over.

## The start of a window

Large windows cost a short rebuild more in page faults than they save, which is why a cluster on one host had a quarter of them. Every window now starts at that quarter, and grows by an eighth of each job that leaves it.
A server's rebuild reaches its full rate after about 4 s.

## Against 0.5.0

A second set of machines, with 3 GB per server and all disks capped at 150 operations and 200 MiB per second. The releases alternated on the same data, three times each, with cold page caches. The new code is f1269a2a.
A rate counts from 8 s after the first job, over 20 to 40 s. A p99 is that of 1,000 to 2,600 ranges, in an open loop, and a refusal counts as 30 s. All machines sent and received 244 MB/s at once in the median, and the slowest 142.

| Work | 0.5.0 | Now | Target |
|---|---|---|---|
| 130 cold ranges per second, healthy: p99 | 22% refused in each run | 38; 55; 45 ms, at 110 reads per second of the median disk | |
| The same beside a server's rebuild: p99 | 31% and 5% refused; 1,447 ms | 87; 96; 84 ms, and no refusal | 1.5 times; measured 2.3, 1.7, 1.9 |
| Its MB/s | 10; 15; 30 | 47; 20; 21 | |
| 55 ranges per second beside it: p99 | 104; 117; 119 ms | 65; 83; 87 ms, against 38 in one healthy run | 1.2 times; measured 1.7, 2.2, 2.3 |
| Its MB/s | 97; 73; 69 | 76; 51; 44 | 90 |
| A server without clients, MB/s | 83; 89; 100 | 91; 87; 110 | 150 |
| A group, MB/s per target | 19; 18; 18 | 25; 22; 27 | Half of 39 with fixed roles, or of 84 with rotating ones |
| A group among 40, MB/s per target | 18; 22; 25 | 32; 34; 37 | |

Single runs on the first set of machines were better. With a cap on bytes only, a server was rebuilt at 136 MB/s from its first job to its last, where the old code had 112 under both caps. Beside 55 ranges per second the
ratio was 1.35 at 61 MB/s. Beside 130 the p99 was 47 ms at 42 MB/s, and an earlier healthy run had 48.

## What stands in the way

| Gap | Measurement | Designs |
|---|---|---|
| A server: 87 to 136 MB/s | A local job needs all 14 helpers, and a member without a role still receives 0.9 and sends 1 byte per byte, through a tunnel in user space. In these runs one or two members lost 20 to 37% of their time, and the disks were at 85 of 127 reads per second | The old window, and the new one with slow members spared: the rows above. A global job could omit a slow member, but would cross the links between zones |
| With clients: 44 to 76 MB/s | The queue's estimate of a cap only falls at a stall, and a pause of the machine looks like one. In one run a single helper was last in 321 of 370 jobs, at 87 operations per second | [A fixed quarter, and idle time](disk-time.md): the rows above. The quarter is faster, and refuses reads |
| The p99 ratio: 1.35 to 2.3 | The median stays at 28 to 32 ms. We did not separate the disks' stalls from the machines' pauses, which grow with the load: stolen time on group 0 rose from 2 to 11% of a core in the median | The same two |
| A group: 22 to 37 MB/s | Machines use half of their cores. A job waits for the slowest of 75 to 165 machines in each of five steps, and takes 1.3 to 2 s, while 224 MiB hold 38 to 60 MB of ranges | The table of designs. Twice the memory gave up to a half more, and would exceed the planned 1 GiB |

**Cost.** A server of a cluster on one host now peaks at 443 MB in a rebuild, in place of 139. On separate machines the largest had 546 MB.
