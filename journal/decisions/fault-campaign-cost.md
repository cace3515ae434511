# The CPU time of `make faults`

## Problem

`make faults` saturated 32 cores, and 7 of its 20 seeds ended in 43 minutes. It must end within an hour with the same seeds, faults, operations and limits.
An hour of 32 cores is 115,000 CPU-seconds.

## Where the time goes

All figures come from a machine at a load average of 150 to 1,100, where the same run varied by up to 40% in CPU time. Counts and runs side by side are reliable, and wall times are not.
An overlay of the build added Go's profiler and counted the requests by method.

Seed 7, with 150 servers, took 3,990 CPU-seconds for its first 30 faults at 0dc7a2e5. The clients and the checker took 260 of them. The servers' profile is flat:

| Part of the servers' profile | Share |
|---|---|
| System calls, nearly all on sockets | 21% |
| CBOR | 12% |
| Go's scheduler, with its `epoll` and `futex` calls | 11% |
| TLS handshakes | 8% |
| Origin checks, the asking side | 3% |
| Classification for the sweeps | 3% |
| The garbage collector's workers | 3% |
| The disk scrub | 2% |
| `faultnode`'s fsync, which copies the file | 2% |

The runtime's monitor threads are not in that profile. They took 9% of the servers' CPU time, and made 54% of their context switches.

So the cost is about 135 µs for each message, on a server whose caches are cold. Raft sent 30 to 50% of all requests, and most of those were heartbeats for ReadIndex:
each server reads the dead log every second and classifies its shares every 5 s, both from two voters, and each such read cost 20 messages.

The write rule's probes were not a suspect in the end: all probes together, the surveys' included, are under 3% of the requests. The lease's exchanges are under 2%.

## Changes

| Change | Measured | Before | After |
|---|---|---|---|
| The garbage collection's reads wait for the leader's next periodic heartbeat | Raft messages per second: 75 servers at 160 to 190 operations per second; idle | 4,992; 2,002 | 1,655; 677 |
| Statements, descriptors and IDs without reflection | `BenchmarkBatchEncoding`, ms for 1,024: statements; index entries | 1.8 to 2.1; 3.9 to 4.4 | 0.4 to 0.7; 3.0 to 3.3 |
| `clock_gettime` as a raw system call, which does not wake the monitor thread; since reverted | Not measured alone. Its part of the profile fell from 0.6% to 0.4% | | |
| These three together | Cores of 75 idle servers, two runs side by side | 0.94; 0.88 | 0.85; 0.76 |
| A timer slack of 3 ms in long runs | Context switches per second; cores, both idle | 19,700; 0.76 | 15,300; 0.70 |
| The final reads run 16 at a time | Not measured alone | | |
| All | CPU-seconds of seed 7 for 30 faults, one run each, half an hour apart | 3,990 | 2,310 |

The last row includes the host's noise, so the gain may be much smaller. Under load, side by side, the first three changes saved 5% per operation in one run. In a starved one they took 7% fewer cores at 1.5 times the rate.

With the default timing of `coset dev`, 75 servers cost as much as those of d35bf9cf, in one run side by side: 0.57 cores against 0.55 when idle, and 57 CPU-seconds against 59 for 2,200 small operations.

A deferred read takes up to 50 ms longer, and stays linearizable, because Raft tolerates any delay of its request. A full batch of classifications is not deferred, since a sweep pauses for 10 times its latency.
Serving the dead log from a voter's own state would also save the request to the leader, but a purge relies on having read that log to its end.

The schedule changed too. The seeds ran 8 at a time whatever their size, and then the sweeps 3 at a time, and then the tests in virtual time. Now the seeds and the sweeps share one budget of cores, the longest seeds start first,
and the tests in virtual time run beside them. A cluster of 10 groups gets 7 cores: with 4, its periodic work takes most of them.
The mutation checks still run first, by themselves. In a run with about one core for each, two of the four missed their violation, and both found it in the next run, with more.

## The estimate

The whole target has not run since. These parts have:

| Part | CPU-seconds of one | Count |
|---|---|---|
| A seed with 5 groups: seed 1, with 61 faults and 85,000 operations | 2,980 | 12 |
| A seed with 10 groups: seed 7, extrapolated from 4,650 for 58 of its 64 faults and 91,000 operations | 5,500 | 8 |
| A sweep, assumed to equal a seed with 5 groups | 2,980 | 3 |
| `test/renewal`, before the changes | 690 | 1 |
| `test/histories`, before the changes: seed 4, with 75 servers | 390 | 2, and 6 smaller |
| The mutation checks and the short campaigns, assumed | 2,000 | 1 |

That is 93,000 CPU-seconds, or 48 minutes on 32 cores that never idle. The short campaigns at the start and the last seeds leave some idle, so 50 to 60 minutes are likely.
Even seeds have about a fifth fewer faults, which the sum ignores.

**The margin is small, and other work on the machine removes it.** For its last 6 faults, seed 7 shared its cores with up to five other clusters and had about 3.
Its rate fell from 110 to 14 operations per second, and it passed after 7,870 CPU-seconds in all. By then the disk scrub was 13% of its profile and the classifications 6%, since both grow with the stored shares.

## Not done

| Option | Why not |
|---|---|
| One processor for each server that is no voter | Over a quarter fewer context switches and about a fifth less CPU time per operation on those servers, but the campaign would no longer run their goroutines in parallel |
| Keeping the raw `clock_gettime` | `test/repository` allows raw system calls only on non-blocking sockets. The figures above include it |
| `GOGC=400` | No gain in two runs |
| Fewer messages in a codeword check | The largest remaining part with 10 groups: deliveries are 35% of all requests, and a scrub job has about 3,500, every 8 s for each placement. The proof of secrecy needs the key masks' graph |
| A longer scrub or sweep interval | Fewer races with the faults |
| Renewing an origin check after 45 s in place of 30 | At most 3%, by the profile |
| Pacing the hedges of a slow mutation | It asks followers about 5 times, which is up to 3% of the requests. Slower hedges would delay a failover |
| An fsync in `faultnode` that copies only the changed blocks | 2 to 3%, for a file system of our own under the check of durability |
