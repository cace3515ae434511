# Pacing repair

This controller was replaced by the one in [repair-throttle.md](repair-throttle.md). Commit 0d2f5db holds it.

## Problem

Unpaced, the rebuild of a group raised the read p99 from 27 to 336 ms (150 servers on one busy 32-vCPU machine). A read waits for the
slowest of 54 servers, and a job wakes about 90 servers at the same moment. The target is 1.2 times the healthy p99, with the
rebuild done in 30 s. On 600 servers the rebuild needs 150 to 230 CPU-seconds, mostly for 30,000 TLS handshakes
([repair-jobs.md](repair-jobs.md)), so even a perfectly even one takes 5 to 7 cores beside the 6 that serve clients.

## Options

| Option | Verdict |
|---|---|
| A limit on rebuilt bytes per second | Kept for the operator only. Small files cost 30 times more per byte than large ones |
| Fewer jobs at once | Not tried alone: one key job is already a burst of 2,241 handshakes |
| Feedback from the server's read latency alone | Insufficient. A cached read takes about 10 us in its handler, and the delay comes before it, in the kernel's run queue. It stays as one of two signals, for disk contention |
| Feedback from the machine's utilization | Kept. It first came from `/proc/uptime`; see [Small machines](#small-machines) |
| Idle scheduling class for repair threads | Not built. Goroutines share threads, and a descheduled thread would hold one of the runtime's 2 processors |
| A CPU share per server, charged from estimated costs before each step | Kept |

The costs are 1.5 ms per handshake, 250 us per message, 2 ns per byte sent and 8 ns per random byte, rounded from profiles of 600
processes. Only their proportions matter. The limiter saves up no credit, and charges a random part of each step in advance, because
otherwise all 432 helpers draw their key pads in the same second.

One limiter per server would finish the helpers early and the dealers late, so the first seconds would carry most of the load. Each
kind of work therefore has its own limiter, with a share that makes the roles take about equally long.

The floor was first a constant 0.5% of a core, which suits 600 servers on one machine and would starve a real one. It is now a setting.

## Measurements

600 servers, 266 files/s, on a machine that ran nothing else.

| Version | Read p99, window over healthy | Rebuild |
|---|---|---|
| Paced, 3 ns per random byte (0fb1f0b) | 3.33, 1.93, 2.14 | 30, 29, 34 s |
| With the five changes below, forwarded aggregation and the key job first (2f4b9fa) | 1.83 (host short of CPUs), 1.36, 1.46 | 31, 30, 33 s |
| The same on another machine of that type | 2.08 | 31 s |

In the first runs the worst seconds were the first three of the rebuild (p99 18 to 67 ms): key dealing cost 4 to 8 times its estimate, and the
coordinators were not paced. The next version changed five things at once, for lack of quiet machine time: that estimate, pacing of
the coordinator, no role for catalog voters where another server can take it, moves committed 48 segments at a time, and 3 spare
shares in each small read. [earlier-figures.md](../reviews/earlier-figures.md) has its figures.

The target of 1.2 is missed. The load is even for 20 s, but the last placements end 3 to 8 s later, on few servers, so the same 30 s
could hold a lower rate. The larger gain would be to open the connections during the grace period. Neither is built.

## What did not work

- Tuning on a shared machine. With other work on it, the healthy p99 alone varied from 18 to 237 ms. Only CPU profiles were usable.
- Pacing the coordinator inside each job's goroutine. The key job, which is the longest, could start 4 s after the data jobs.
- Pacing without escalation: under frequent crashes no job ended ([repair-jobs.md](repair-jobs.md)).

## Second round: an even load

All runs below are single runs of 600 servers on one 32-vCPU machine, whose host at times withheld up to 2 cores. Ratios of p99 vary by
about 0.1 between equal runs on a quiet host, and by far more on a contended one. The benchmark now reports the withheld time.

### How much background work reads tolerate

Before changing anything, 200 processes burned CPU in random bursts beside a healthy cluster, whose read p99 was 5.2 to 6.6 ms.

| Background | Read p99 |
|---|---|
| 3 cores, in bursts of 0.2 ms; of 1 ms | 5.6 ms; 7.1 ms |
| 7 cores, in bursts of 1 ms | 8.9 ms |
| The same in the idle scheduling class | 12.8 ms |

A read is a burst of about 20 ms of CPU on 60 processes, and its tail is several reads that arrive together. So 3 to 4 even cores fit in the
target, and the idle class does not help, at least while each process has its own session and so its own scheduling group.

### Changes

| Change | Ratio | Rebuild | CPU-seconds |
|---|---|---|---|
| Before | 2.52; 3.78 beside other work | 30 s | 193 to 199 |
| [One-way key pads](key-pads.md), connections before jobs, pacing by stage | 1.32 | 30.8 s | 157 |
| Coordinator's calls spread out, 4 equal jobs, connections during the grace period | 1.37 on a contended host; 1.34, 1.39, 1.81 on a second machine, against 1.28, 1.59, 2.35 before | 26 s | 151 to 182 |
| `GOMAXPROCS=1` on servers that are not voters; 2 in the next run | 1.04; 1.35 | | 3 against 5 cores |
| All servers in one session | 1.11 | 26.7 s | 138 |

On the second machine, all of this together moved the median ratio only from 1.39 to 1.35, although the window's p99 fell from 8.7 to 7.4 ms and
the rebuild from 36 to 27 s: the healthy p99 fell as well. The single runs above overstate the gain.

- **Pacing by stage.** Fixed shares per role made the load depend on how many servers the current stage had. Now every server of a stage charges
  the stage's whole cost divided by 75. The coordinator starts jobs at the same pace, which also keeps them from all holding buffers at once.
- **Connections first.** A job used to spend 19 s in handshakes, and every crash restarted it at three times the pace. With a kill every second the
  ratio fell from 11.7 to 1.23. The benchmark then became stricter: it kills a server every second also while none is a processing node.
- **Connections during the grace period** shorten the rebuild by as much of the period as they can use, here 5 s. The first version waited for
  every participant, and one restarted dealer, which lacked all 69 connections, held its placement up by 5 s.
- **One processor.** With two, nearly every message woke a second thread. This is a setting of `coset dev`, for servers that share cores.
- **One session.** Linux divides the CPUs equally among sessions, so a client's 32 threads together weighed as much as one server. Saturation
  rose from 4,539 to 5,980 files/s.
- **The default share** is now divided among the servers of one host, which removes a setting that the first runs on separate machines needed.

### Saturation

At 70% of saturation the machine is already 85 to 90% busy, because batches are smaller than in the closed loop. The usual pace gave ratios of
1.42, 3.04 and 7.69 with rebuilds of 29 to 35 s; the higher the measured saturation, the worse. Half the pace gave 1.54 and 55 s. The cost of
about 140 CPU-seconds does not allow both targets, and clients go first, so the share halves above 80%. Twice the `repair_cpu_share` restores the shorter time.

The first version yielded for as long as the machine was saturated, and **failed the fault campaign**: seeds 10 and 15, which pace repair on 8
saturated cores, did not regain full redundancy within 3 minutes. No answer was wrong. Two changes followed, and the test is unchanged.
Yielding ends after 45 s, and scattered damage is combined into one batch up to 1 MiB per share index instead of 256 KiB: in seed 10,
single segments of 300 to 500 KB had each taken 7 s as a batch of their own.

### Large jobs

CPU-seconds per rebuilt GB, 128 files of 55 MB on 75 idle servers, one run each:

| Job size; memory limit over window | Group | One server |
|---|---|---|
| 2 MiB; 20 | 100 | 554 |
| 1 MiB; 40 (kept) | 89 | 508 |
| 1 MiB; 80 | 92 | 477 |
| 512 KiB; 80 | 105 | 492 |

With all 32 vCPUs busy, the kernel's generator alone takes 20 CPU-seconds per rebuilt GB, TLS and TCP 28, and tmpfs 10, against 15, 26 and 2 in
the estimate. A cheaper local protocol does not exist at threshold 12: any three honest servers need 2 secret symbols per pad, so 3 pads need 2
symbols between every two of the 15, which is the 70 bytes per byte that are dealt now.

### Not built

- One dealing for several processing nodes per group would save about 35,000 of 65,000 calls, or a tenth of the CPU time. It changes what a plan
  is, and makes each job four times as long for a crash to hit.

### Joining batches

Raising the size below which batches are joined to 1 MiB also joined batches that differed only in their margin, and
`TestGroupIsRebuiltLowestMarginFirst` then failed in 52 of 60 runs. Such a batch is now joined only if it is a single job.

## Small machines

Seed 15 of the fault campaign missed its 3 minutes for full redundancy on 6 cores. A tenth of that machine is 0.6 cores, and 0.3 while repair
yields, which every restart began again. But the handshakes of one placement cost about 10 CPU-seconds on any machine, and each batch one more.
Batches of 2 to 4 segments took up to 39 s, nearly all of it to open connections. Slow repair also fed itself: the clients wrote more
during each wait, so the next loss was larger.

Reproducing this with `taskset` needed another fix. Utilization was the idle time of all the machine's CPUs
divided by the number in the affinity mask, so a pinned server would read a negative value and never hold back. It now sums its own
CPUs' lines in `/proc/stat`, which costs about 1% of the CPU time of a rebuild on 600 servers.

| Option | Verdict |
|---|---|
| At least one core per machine | Not built. It would give repair all of a machine with one core and one server |
| No yielding on a small machine | Not built. It gains at most 23 s per restart |
| A share that grows with the age of the loss | Not built. Real rebuilds last hours, so they would all run at the highest share, and the benchmark would not show it |
| At least one core per cluster, also while yielding | Kept. It changes nothing for a cluster with 20 cores or more in all |

Seed 15 on pinned cores of one machine, with the campaign unchanged:

| Default | Cores | Waits for full redundancy, s | Result |
|---|---|---|---|
| Before | 6 | 32, 27, 58, 80, 66, 22, 97, 143, 71, timeout | Failed |
| | 6 | 33, 22, 59, 79, 38, 48, 66, 150, 81, 189 | Interrupted. A wait has two parts with 3 minutes each |
| | 4 | 54, 33, 78, 142, 68, 18, 110, timeout | Failed |
| One core | 6 | 12, 7, 11, 28, 13, 7, 14, 38, 18, 33, 5, 20, 44 | Passed |
| | 4 | 12, 8, 5, 13, 14, 7, 18, 11, 17, 20, 5, 15, 22 | Passed |

## The busiest helper at 990 servers

With 66 groups fewer dealers are also helpers, which lowers the mean. One run each, on a contended host, so the latencies are not usable.

| Data jobs per batch; pads per dealing | Busiest helper over the mean | Rebuild |
|---|---|---|
| 4; 7 (kept) | 1.53 | 25.7 s |
| 5; 7 | 1.50 | 26.5 s |
| 4; 8 | 1.59 | 26.8 s |
| 5; 8 | 1.42 | 30.1 s |

The last row meets 1.5, with more calls and handshakes in every small rebuild. The whole excess is about 2 MB on one server, so we kept the cheaper plan.

## What a profile leaves

Shares of the servers' CPU time in whole-machine profiles. Neither has a large avoidable part.

| Rebuild | Parts |
|---|---|
| Large files, 75 servers | TLS records and their copies 21%, entropy 19%, socket calls 17%, field arithmetic 11%, the store 4% |
| Small files, 600 servers, with idle work and the servers' exit (8%) | Handshakes 23%, socket calls 10%, dialing and accepting 5%, the runtime's scheduler and monitor thread 14%, garbage collection and stack growth 7%. No other function has over 2% |

## Repeated runs

Read p99 ratios on 600 servers, with the same pacing unless stated. Columns of one machine alternated, and a star marks a run in which
the host withheld 2 cores or more. The first 7 quiet runs of Zipf keys had a median of 1.18, and we took the target as roughly met. With 17 it was 1.27, and with 23 it is 1.21.

| Scenario | Machine A | A, at 524dd26 with the earlier pacing | E, 17f343e | E, 875175a | F, 17f343e | F, 4269c3f |
|---|---|---|---|---|---|---|
| Zipf keys | 1.18, 1.18, 1.27 | 1.48 to 1.97 | 1.11\*, 1.23, 1.34 | 2.31\*, 1.20, 1.31 | 1.31, 1.84, 1.31 | 1.16, 1.32, 1.15 |
| Cold scan | | | 0.93, 1.39, 1.24 | 1.76\*, 1.28, 1.24 | | |
| Leader lost | 1.26, 1.22, 1.08 | 1.36 to 1.50 | | | 1.18, 1.27, 1.41 | 1.27, 1.20, 1.18 |
| Frozen | 1.14, 1.19, 1.18 | 1.33 to 1.76 | | | 1.17, 1.20, 1.34 | 1.19, 1.43, 1.19 |
| Crashes | 1.17, 1.23, 1.37 | 3.8 to 4.8 | | | 1.21, 1.26, 1.38 | 1.25, 1.24, 1.30 |

Zipf keys also gave 1.09 on machine B, 1.13, 1.35 and 1.39 on C, and 0.96\*, 2.23\* and 1.11\* on D.
On G they gave 1.26, 1.21 and 1.16 at 17f343e, and 1.20, 1.21 and 1.16 at ea2deb2. Even a little steal time shows: on F, 7 of the
9 ratios of 1.30 or more came with over 0.1 withheld cores in the window, against 2 of the other 15.
