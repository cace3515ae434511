# The CPU time of a rebuild

## Problem

A group of 50,000 small files on 600 servers costs 130 to 145 CPU-seconds, against a target of 50. For large files the targets are 0.5 (one server)
and 0.7 (a group) of the CPU time of 0d2f5db, against 0.6 and 0.95. **None of the three is met.** This entry says where the time goes.

All runs shared a 32-vCPU machine at a load of 140 to 400. Equal runs differed by up to 30% in CPU time, so a gain of a few percent is taken from a
benchmark of that step alone, or from its share of a profile.

## Connections and messages

One group's rebuild on 40 groups in virtual time, with one job for each of its 8 placements. A connection counts for the first request that it carries.

| Cause | New connections | Requests |
|---|---|---|
| Key pads | 17,183 | 17,928 |
| Key masks for witnesses | 2,164 | 2,592 |
| Data pads | 10,015 | 10,218 |
| Data masks for witnesses | 542 | 624 |
| Projections | 706 | 7,200 |
| Blinded shares and masked values | 11 | 1,589 |
| The coordinators' calls | 624 | 3,592 |
| The throttle | 977 | 11,983 |
| Probes | 145 | 2,814 |
| All dials | 32,370 | |

No server dialed another twice. With 780 files, a placement has a key job and 4 data jobs, which use the same connections and multiply the other requests.

A profile of 600 processes gave handshakes 33%, the runtime's monitor thread 10%, garbage collection 9%, dialing and accepting 5% and page faults 4%. The machine
was so busy that this rebuild took 682 CPU-seconds, so only the shares mean anything.

| Option | Result |
|---|---|
| Session resumption, or a cache of verified certificates | No gain. Nearly every connection is the first between its two servers, and the cache exists. Verifying chains is 3% |
| One connection for both directions | Not built. Pads flow in one direction only, so mainly the coordinators' 624 connections have a reverse one |
| The same dealers for all placements | Not built. The placements share no helper, so each helper still needs a connection from each dealer |
| Growing the handshake's stack in one step | Stack copies fell from 3.3% to 2.8% of the samples. Not kept |
| A listener without Multipath TCP and keep-alive | 0.2% of the samples. Not kept |
| One data job and 16 dealers for a batch below 1 MiB, in place of 4 jobs and 19 | 15, 16 and 15 CPU-seconds against 17, 18 and 19, alternately, for one placement of 780 files. But the busiest helper carries 3.2 times the mean instead of 1.3, and 15% more bytes cross groups. Not kept |
| One relay for each share index, which deals key pads for all placements | [Built](key-relays.md): 8,900 fewer connections, and 12% less CPU time |

## Large files

Shares of a profile of 75 processes, for 478 MB of a group and 32 MB of one server.

| | Group | One server |
|---|---|---|
| AES-GCM | 9% | 13% |
| Copies, nearly all in TLS and the transport | 5% | 8% |
| ChaCha20-Poly1305 | 3% | 10% |
| Clearing | 2% | 4% |
| Page faults | 7% | 6% |
| Handshakes | 7% | |

System calls are 27% for a group, much of it for the 3,700 messages of each job. No function of Coset has more than 5%.

| Change | Alone | Verdict |
|---|---|---|
| An inbox adds each fragment to its sum, in place of assembling each sender's message first | 0.24 to 0.45 CPU-seconds per GB of 128 KiB fragments before, 0.07 to 0.09 after; 4 alternating runs. At 65 bytes per rebuilt byte that is about 4% of a local repair in fragments, and nothing for whole messages | Kept |
| The entropy source seals a shared array of zeros, in place of clearing its destination | 0.55 to 0.70 CPU-seconds per GB before, 0.50 to 0.65 after, and faster in 3 of 4 pairs. About 1% of a local repair | Kept |
| Huge pages for buffers of 2 MiB or more | Half the page faults for a server, but 12.6 and 14.2 CPU-seconds against 10.2 and 11.3. No change for a group | Not kept |

Whole rebuilds and `BenchmarkJob` did not resolve either gain from the noise.

We had guessed that the garbage collector empties the buffer pools. In these rebuilds of 10 s it did not: one process faulted 138 MB and then held 132 MB, so
the faults are first uses. Longer rebuilds were not measured. The unused Poly1305 stays, for the reasons in [entropy.md](entropy.md).

## On an idle machine

With the relays, on 32 vCPUs that ran nothing else, and under a sampling profiler. Three alternating runs each. **The three targets are still missed.**

| CPU time | 0d2f5db | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| A group of 1.2 GB, seconds per GB | 101, 102, 128 | 103, 108, 111 | 1.06 | 0.7 |
| A server of 80 MB, seconds per GB | 485, 488, 518 | 308, 317, 318 | 0.65 | 0.5 |
| A group of 50,000 small files on 600 servers, seconds | | 140, 145, 157 | | 50 |

**Large files.** Dealing fell from 25 to about 12 of the group's 120 to 130 CPU-seconds, through the faster generator. The check, and the messages of 1 MiB jobs, took that back:
system calls for sending rose from 17 to 22, and the scheduler from 6.5 to 9.5. TLS and the copies around it are 22, as before.

An unthrottled rebuild keeps all 32 vCPUs busy, and everything then costs more. One extraction of pads takes 0.17 to 0.23 ms in the cache, 0.3 ms from memory, and
about 1.5 ms in that rebuild, where it includes the erasure of its inputs. The same rebuild cost 86 CPU-seconds per GB on a machine where other work left it a few cores. We suspect the memory's
bandwidth, and did not confirm it. The kernel already prefetches, so we changed nothing. Larger jobs would send fewer messages, but
[raised the read p99](delay-controller.md) on separate machines.

**Small files.** The window's 280 CPU-seconds include about 135 for the clients. Go's scheduler has 33, its monitor thread 25, CBOR 26 and the handshakes about 35. Nothing else has
more than 16. The same 8 placements cost 45 CPU-seconds on 150 servers without clients (one run), so 600 servers cannot reach 50 by saving connections. A throttled rebuild probably wakes
an idle process for most messages, which would explain the first two items.
