# One memory budget, and what a rebuild's CPU time consists of

## Problem

A server in a repair reached 1.0 to 1.5 GB, and the kernel [killed 25 of 600](time-breakdown.md). On 5 groups a server's rebuild cost 508 CPU-seconds per GB in whole processes, against 228 for the
protocol alone. The cost of a participant that keeps crashing was not measured.

All real processes below shared 32 vCPUs with a load average of 200 to 800. So their rates mean nothing, and their CPU times vary by a third.

## Memory

Requests and repair each had 512 MiB. Jobs filled 384 of those, each placement's checks had a window of their own, and Go lets the heap grow to twice its live size, although that is nearly all pooled buffers.

| Change | Reason |
|---|---|
| Jobs reserve from the transport's limit, up to five eighths of it | One budget |
| The runtime's memory limit is `memory_limit`, or the live data plus room for garbage | A fixed limit would make a voter, whose cache alone has 384 MiB, collect continuously. The room is 4 times what a collection scans, so pooled buffers add none |
| A job leaves the window of its pads once the targets have all symbols | A job that waits for the group commit needs a fifth of that memory, or less |
| A job has a third of its window at most, and is halved if its lanes fall | The size was fixed so that one lane would fit, which needs 128 times the job's bytes |

They were measured only together. The largest of 75 servers reached **263 to 291 MB** in a server's or a group's rebuild, and 148 MB on 10 groups. Those rebuilds had only 37 to 54 MB per server, so they filled the
windows of the pads but not those of ranges and checks.

| Virtual time, 247 MB per server | MB/s |
|---|---|
| A server: without clients; with 30% of the disks in use; stored parts (97 MB) | 126; 82; 117. Before: 136 in a longer run; 81; 137 for 200 MB |
| A group, with 160 MiB for one placement's jobs | 85 |
| The same with **240 MiB (kept)** | 105, as with 384 |

## CPU time

**A wrong guess: that something in a whole process was slow.** The 508 included the verification, in which 60 other servers read as much, and the start of a rebuild of only 63 MB. The benchmark now
gives the rebuild's zone separately, and `-losses 3` repeats the loss, so that buffers and connections exist as in a long rebuild.

| Whole processes, CPU-seconds per GB | First loss | Second; third |
|---|---|---|
| A server, 5 groups (70 bytes per byte) | 257, 282 | 236; 192 |
| A server of 37 MB, 10 groups (26 bytes per byte) | 264 | |
| A group, 5 groups, in place | 59, 80 | 53; 71 |

On 10 groups, first page faults were 20% of the profile, handshakes 10%, Go's scheduler and monitor thread 15%, and the disk model 3%. For the group they were 11%, 4% and 10%, the collector 6%, and the models about 8%.
The verification took up to 92 more, but the benchmark's window ends before it does.

The roofline follows from a profile of `BenchmarkJob` for a server of 40 groups, which sends 31.5 bytes per byte:

| Share | Work | Can it fall? |
|---|---|---|
| 20% | System calls, nearly all copies and the zeroing of socket pages | No |
| 15% | AES-GCM | To a third with VAES, but `crypto/tls` takes no other cipher |
| 14% | Four copies in TLS and the transport | Two of them, with a record layer of our own. We keep the library |
| 11% | Field arithmetic and entropy | No |
| 5% | Reading and fingerprints | By one pass over the memory |
| 9% | Zeroing pads and blinded values | To about 3%, while they are in the cache |
| 26% | Messages, the runtime, page faults and handshakes | Partly |

So with `crypto/tls` about two thirds of the earlier 106 are fixed: 70, where the study computed 55. **The targets of 80 and 35 are not met.**

Three changes save passes over the memory. `BenchmarkJob` on 40 groups did not resolve them: a server cost 93 to 116 before and 98 to 107 after, in 5 alternating runs, and a group 43 to 53 and 46 to 51, in 3.

| Change | Share of the profile, two runs each |
|---|---|
| A helper zeroes each 16 KiB of its pads right after their use | Zeroing fell from 10.5% to 7.0%, together with the next row |
| A local processing node adds each message as it arrives | Adding rose from 2.9% to 4.5%. Kept, because the node holds one lane in place of 14 |
| The store checks fingerprints after each 512 KiB that it reads | 2.8% to 1.6% |

Not built:

- **A check that streams its ranges,** with 1 MiB in place of 32. The proof of soundness needs the ranges fixed before the challenge is known, which would then rest on the store.
- **Drawing in tiles.** It would save 1%, and the audit solves for whole draws.

## Connections

| Change | Computed effect on 40 groups |
|---|---|
| All placements have the same outside dealers in a local job, and they connect while the first batch waits for the others | 105 connections in place of 840 |
| The first attempt of the check after a rebuild uses the key relays | About 9,000 in place of 22,000 for a server's 8 placements |

A group's rebuild keeps its 23,000. Within the proof's conditions each holder needs a connection from each of 13 dealers and one to each target: 15,000 for 8 placements, and the relays add 2,900.
Only the other 5,000 to 7,000 depend on the lanes. Three lanes would save 880 handshakes per placement, or 23 ms on each of 70 machines, and send 130 MB more, which takes seconds on a slow link. So fewer lanes help only
where 600 servers share one host, and we did not choose them. The 15 s of that row were not measured.

## Crashes

`go run ./test/benchmark/virtual -run TestCrashes` crashes another server every 3 s, for 0.5 s. It divides all bytes by 40, so the times are those of the full size. Its groups have 5 servers, so a crash takes a larger part
of them than at Tinmoor. Each figure is one run.

| Rebuild | Crashing | Seconds: without; with | Loss of rate |
|---|---|---|---|
| A server, 10 groups | Outside dealers | 12.9; 13.0 | 1% |
| The same | One member, so that rounds alternate with global repair | 12.9; 15.0 | 14% |
| A group | Processing nodes and dealers | 37.0; 75.2 | 51% |
| The same, if a single crash makes a suspect for 2 s in place of 30 | | 37.0; 48.3 | **23%** |

Ten suspects had left two lanes, which need twice the memory. Before both rows, crashes stopped halving the lanes, and a plan that needs suspects began to take the oldest; those two were not measured alone. Most of the rest is
the link's window, which a dead sender's leases hold for a second. These runs precede the faster start of that window, and the 240 MiB above.

The first runs showed a loss of 90%, which was the benchmark's fault: a server that starts scans its logs, and the scaled disk took 7 s for that.

## The scrub

`-run TestScrub` reads a disk at 131 MB/s for extents, and at 44 MB/s for stored parts of 8 placements. Both runs lasted only 1.1 s. The second has as many groups at work as a disk has placements, which is the best case; one pass
alone seeks for each part, which gives 26 MB/s (computed).
