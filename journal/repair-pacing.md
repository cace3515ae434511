# Pacing repair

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
| Feedback from the machine's utilization | Kept. `/proc/uptime` gives it in one short read |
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
shares in each small read. [docs/rebuild.md](../docs/rebuild.md) has its figures.

The target of 1.2 is missed. The load is even for 20 s, but the last placements end 3 to 8 s later, on few servers, so the same 30 s
could hold a lower rate. The larger gain would be to open the connections during the grace period. Neither is built.

## What did not work

- Tuning on a shared machine. With other work on it, the healthy p99 alone varied from 18 to 237 ms. Only CPU profiles were usable.
- Pacing the coordinator inside each job's goroutine. The key job, which is the longest, could start 4 s after the data jobs.
- Pacing without escalation: under frequent crashes no job ended ([repair-jobs.md](repair-jobs.md)).
