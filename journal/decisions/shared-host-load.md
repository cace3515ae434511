# Reads during a rebuild with 600 servers on one host

## Problem

`test/benchmark/headline -scenarios zipf` gave a read p99 of 2.1 to 2.6 times the healthy one, in a rebuild that ended 15 s after the loss. The target is 1.3 and 15 s. **The ratio is missed: it is now about 1.55, and 2.2 in the worst run.**

All runs had 32 AMD EPYC vCPUs that ran nothing else. A temporary build timed each read's lookup and fetch, and sampled the busy cores every 100 ms. Its variants had a healthy period of 12 s.

## Where the slow reads waited

A window has about 3,400 reads, so a ratio of 1.3 allows 34 that take over 1.3 times the healthy p99. Three runs had 114 to 145.

| Seconds from the loss | Work | Busy cores; healthy is 8 | Slow reads | They waited for |
|---|---|---|---|---|
| 0 to 4 | Detection, and degraded reads | 9 | 0 to 3 | |
| 4 to 9 | 23,000 handshakes | 21 | 19 to 34 | Cores. The p50 rises from 3.0 to 3.9 ms |
| 9 to 12 | Probes, Prepare, and the first jobs | 22, with peaks of 28 to 30 | 68 to 83 | The lookup, or the last shares, in bursts of 100 to 500 ms |
| 12 to 15 | Jobs, checks and moves | 22 | 15 to 26 | The same, in shorter bursts |

Few slow fetches needed a second round, and the bursts did not follow the client's garbage collections. A profile of 225 servers is flat: handshakes 14%, Go's scheduler and monitor thread 18%, messages 15%, CBOR 6%,
garbage collection 5%, page faults 2%. The bursts had four causes:

1. All 120 targets asked two voters for the placements of 780 segments at once. That is 3 CPU-seconds, which no queue limited. A voter reads no socket while all its processors are busy.
2. No step paid for probes, Prepare or Check. Each wakes 60 to 90 servers for about 3 ms, and 8 coordinators did so together.
3. An unused limit became all idle cores, although a grant costs the host more than it pays for. So each phase began by saturating the host.
4. The oldest job went first, so all of repair's cores ran the servers of one placement, more of them than a read has spare shares.

## Roofline

The rebuild costs 125 to 145 CPU-seconds, of which about 55 are connections. It can start after the detection, at 4 s, so ending at 15 s takes 12 to 13 cores. Beside that load even the p50 is 1.25 to 1.3 times the healthy one, probably
because vCPUs share physical cores and caches, and seconds without a burst have a p99 of 8 to 9 ms against 6. So an even load gives about 1.45. A ratio of 1.3 allows about 7 cores, which is 75 CPU-seconds in 15 s, or this rebuild in 23 s.

## Designs

| Design | Ratios | Seconds from the loss |
|---|---|---|
| d35bf9cf | 2.08, 2.17, 2.34 | 16.9, 14.3, 13.3 |
| Before these changes, alternating with those | 2.02, 1.95, 2.18 | 14.1, 14.7, 15.2 |
| Only 1: a quarter of a voter's processors for these queries | 2.16, 3.28 | 16.0, 14.5 |
| Only 2: the coordinator pays for its calls in advance, and spreads them | 2.33, 2.18, 1.66 | 14.7, 15.2, 13.9 |
| 1 and 2 | 1.57, 3.02 | 15.7, 14.1 |
| Those and 3: the limit starts from the granted rate | 2.03 with stolen time, 1.59, 1.64 | 18.2, 15.2, 14.4 |
| **Those and 4: a random order within 1 s, and calls on a tenth of the cores (kept)** | 1.55, 1.53, 1.49 | 14.6, 15.5, 15.4 |
| The same in the final code, with the new window of jobs and a healthy period of 20 s | 2.23, 1.61, 1.54 | 15.2, 15.4, 15.0 |
| d35bf9cf, alternating with those | 2.15, 3.57, 1.63 | 17.6, 15.0, 15.7 |
| 1 and 2, with 30% of the cores idle in place of 25% | 1.57, 1.50 | 16.2, 16.4 |
| 1 and 2, with 40% idle | 1.34 | 19.7 |
| 1 and 2, and a grant waits up to 4 ms while over 16; 12 threads are runnable | 1.24; 1.15 | 26.3; 31.3 |
| The same with 26 threads, and 10% idle | 3.95, 2.11 | 16.1, 16.5 |

One burst decides a run's p99, so neither 1 nor 2 shows a gain alone. Two runs in which the hypervisor withheld 5 and 13 cores are left out. The final run with 2.23 had slow seconds in both phases, and we did not find their cause.

The rule on runnable threads gave no better latency at equal load, so it was dropped. A lower limit only trades time for latency. The default keeps the time; `repair_cpu_share` selects the other end.

## What stands in the way

The CPU time must halve, and no function has a large avoidable part. The largest possible step is to send the holders' projections through the coordinator, signed: 7,200 fewer connections, or about 20 CPU-seconds (computed).
It changes the protocol, and was not built. Nor was a lower scheduling priority for repair, because a server here has one processor, which a descheduled thread would hold.
