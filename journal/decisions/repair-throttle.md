# Repair as a scavenger

## Problem

Repair was paced by a fitted model of CPU time ([repair-pacing.md](repair-pacing.md)), tuned on loopback. It knew nothing of links. With each zone
behind 300 Mbit/s and a queue of 100 ms, an unthrottled rebuild raised the range-read p99 from 42 ms to 5.4 s, and still used only 63% of the
link: thousands of connections each ran their own congestion control. The aim was a p99 within 1.2 times healthy, with 70% of the spare capacity,
and 90% without clients. The current figures are in [docs/benchmarks.md](../../docs/benchmarks.md).

## Controllers

Compared on the modelled link of `internal/repair/throttle/model_test.go`: one FIFO queue, Poisson range reads of 4 KB to 1 MiB, and one probe
in ten 150 ms late. Each cell is the p99 ratio, with a lookup of 20 ms added, and the share of the spare capacity. Commit 1f53975 holds the
alternatives (`go test ./internal/repair/throttle -run Compare -compare -v`).

| Controller | 100 Mbit/s, 0.2 ms, readers 10% | 300, 0.2 ms, 30% | 300, 20 ms, 10% | 300, 20 ms, 30% | 10,000, 20 ms, 30% |
|---|---|---|---|---|---|
| **Shared window, times (base + target) / round trip (kept)** | 1.02, 98% | 1.12, 95% | 1.18, 89% | 1.16, 56% | 1.17, 97% |
| The same in each of 60 senders | 195, 104% | 2.11, 100% | 1.63, 100% | 1.58, 100% | 1.18, 98% |
| Shared LEDBAT window (additive increase) | 1.06, 100% | 1.08, 99% | 1.14, 75% | 1.04, 21% | 1.11, 84% |
| LEDBAT in each of 60 senders | 2.40, 100% | 2.27, 100% | 1.60, 100% | 1.78, 100% | 1.14, 97% |
| Shared rate, without a window | 2.23, 83% | 2.33, 66% | 1.67, 75% | 1.26, 46% | 1.24, 85% |

- **Sharing matters more than the control law.** 60 senders with one fragment each already queue 80 ms at 100 Mbit/s. That is why a zone has an arbiter.
- **A window beats a rate**, because late acknowledgements stop it within one round trip, before any controller reacts.
- LEDBAT is as good on short links and more polite on long ones, but regrows too slowly after each client burst. It was not run on real links.
- The model found a bug: grants made for the floor built up a pacing deficit, after which the link stayed at its floor for good.

| Variant of the kept controller (300 Mbit/s, 20 ms, readers 30%, 4 zones) | Ratio, share |
|---|---|
| Lower quartile of 8 probes; median; minimum | 1.25, 86%; 1.14, 62%; 1.29, 92% |
| Lower quartile of 5 probes (kept) | 1.19, 74% |
| Target of 1 ms instead of 2 | 1.21, 79% |
| Fragments of an eighth of the window | Fewer grants, but one of two zones got 5% of a shared link. Dropped |

A fragment's own round trip is no signal: on an idle connection TCP's slow start stretches a pad of 45 KB to three round trips. So probes are separate
messages, on another connection where there is one.

## What each change gained

On 600 servers in 5 sites, 20 ms and 300 Mbit/s apart. Single runs, several of them beside the end of an earlier rebuild, so only large differences count.

| Change | Observation |
|---|---|
| First version: one base delay per link, median of the probes, target 3.3 ms | No job aborted. Links carried 12 of 37 MB/s, and the ratio was 1.35. Two machines of one site differed by 2 ms, which used up the target |
| A base per pair of groups, and the lower quartile | 14 to 17 MB/s at a lower target |
| A job's position in the queues comes from its coordinator | Before, each server ordered jobs by their arrival, and all 84 advanced together |
| The arbiter of a machine measures the round trip itself | Before, a machine that ran only local repair stayed at its floor. It dealt for every placement, and all links idled for 20 s |
| Target of a fifth of the round trip instead of a tenth | 21 instead of 15 MB/s, but a p99 of 115 instead of about 70 ms (healthy 45). Dropped |
| One sender gets at most an eighth of the window while others wait | The tail above came from one processing node that held the whole window, in a queue that the other senders' probes did not see. At a fifth of the round trip the p99 fell to 89 ms, and links carried 25 MB/s |
| Mean wait for a core of a hundredth of the round trip instead of a fortieth | Four machines on noisy hosts stayed at their floor, and the rebuild at 8 MB/s. Dropped |
| A different order of processing nodes in each job | Calculated, not measured alone: the busiest pair of sites carries 0.6 instead of 1.1 to 1.3 bytes per rebuilt byte |

On 75 servers behind 100 Mbit/s, in rebuilt MB/s without clients (the link allows 5.4) and with readers at 30%:

| Variant | Without clients | Readers at 30% |
|---|---|---|
| A processing node forwards all 15 values together, 12 jobs | 3.8 | 1.6 to 1.9 |
| It forwards each as it arrives (kept) | 4.0 to 4.1 | 1.7 to 2.1 |
| That with 25 jobs | 3.7 to 3.8 | 2.0 |
| That with a target of 30 ms without clients; of 4 ms with them | 3.7 | 2.0, and a ratio of 1.41 instead of 1.27 |

**The 90% without clients is missed, and we do not know all of the cause.** Plain TCP gets the whole rate through the same shaper. The report is about 4
points too low, because the interface counters omit the headers of offloaded segments, and a rebuild of 50 to 90 s spends about 5 s starting and
ending. More jobs, a higher target and forwarding early were all expected to close the rest, and none did. Nine links are within 5% of the
busiest, and a job needs all of them, so the next thing to try is one order of jobs across the four windows that share an uplink.

**On slow links the loss itself costs the ratio.** A reader in the lost group's zone fetches 54 shares over its link instead of 40. With repair paused
the ratio at 100 Mbit/s was 1.05 to 1.36, against 1.12 to 1.42 with it. The scenario `unrepaired` measures that.

**A slow machine slows the whole rebuild.** In the last run on 600 servers, one machine lost 59% of its CPU time to its host. It dealt for every placement at its
floor, and the group was rebuilt at 9 MB/s, where MinIO had reached 28. Ranking dealers by the time that they take is the next step. An earlier run with a higher
target moved 2.2 GB in 58 s.

Two runs on 600 servers are unusable, because two whole groups of one placement were down at once, and reads of it were refused. In one the provider took a machine away. In
the other, which cut a group's power with cold, capped disks, we began before the previous rebuild had ended. The runs with 9,000 clients, with killed processing nodes,
and MinIO's were not made.

## Cores

The fitted model is gone. A step is charged its process's CPU time, and a machine's servers draw on one limit, which replaces the stages and widths.
Queueing delay alone cannot hold 1.2 on one machine: a healthy read takes 6 ms there, and its own 60 wake-ups cause more waiting than repair may add.
The target is therefore a part of the round trip between zones, which on loopback leaves repair at its floor. The floor then trades time for latency:

| Floor for a lost group | 50,000 small files on 600 servers | Ranges on 150 servers |
|---|---|---|
| 10% of the cores | 33.9 s; the ratio was unusable on that host | 1.30, 40 s |
| 12% (kept, for the 30 s), with the coordinator's calls spread out | 30.3 s, 1.32 | 1.45, 34 s |

Both miss 1.2. The small-file rebuild costs 156 to 176 CPU-seconds, and the receivers' work and the codeword check are charged only in part, so repair
takes 5.5 cores at a floor of 3.8.

## Small files against the release

The release (0d2f5db) and 9cc7eef ran alternately on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, each with its own binary and benchmark
program: `TMPDIR=/dev/shm go run ./test/benchmark/headline -scenarios zipf`. No request failed. The rows are in the order of the runs.

| Commit | Read p99, healthy and in the window | Ratio | Rebuild | Repair CPU-seconds | Cores withheld by the hypervisor, healthy and in the window |
|---|---|---|---|---|---|
| Release | 69.25, 165.46 ms | 2.39 | 28.0 s | 208 | 3.30, 9.62 |
| 9cc7eef | 6.80, 8.25 ms | 1.21 | 24.2 s | 145 | 0.21, 0.08 |
| Release | 6.25, 7.55 ms | 1.21 | 26.0 s | 122 | 0.48, 0.48 |
| 9cc7eef | 5.24, 7.96 ms | 1.52 | 23.1 s | 145 | 0.01, 0.35 |
| Release | 5.47, 5.82 ms | 1.06 | 26.2 s | 112 | 0.06, 0.01 |
| 9cc7eef | 4.94, 6.42 ms | 1.30 | 20.8 s | 130 | 0.01, 0.01 |

The host was contended during the release's first run, so that run is not comparable. Against the other two, 9cc7eef rebuilds 2 to 5 s sooner and spends
more CPU time on it. **Its ratio misses 1.2 in all three runs, and is probably worse than the release's:** 1.21 to 1.52 against 1.06 and 1.21. So few runs
do not establish the size of the difference. Initial writes of the 50,000 files were also slower: 18.3 to 25.8 s against 15.4 to 18.1 s.

## Timeouts and marks

A participant cannot tell a stalled job from one that waits for a busy link elsewhere. A longer timeout would have delayed every real failure, so
the coordinator extends the 2 minutes while any participant has a step in its throttle.

`repair_dscp` is off by default, because a network may starve a class that it does not expect. A mark belongs to a socket, so only connections that
have carried nothing but background messages get it. A second set of connections would have doubled the handshakes.

## The published runs

Two rows of [earlier-figures.md](../reviews/earlier-figures.md), 1,000 Mbit/s with readers at 10% and the group that returns late, ran before the last three changes: twice as many jobs in flight, jobs of
1 MiB, and a coordinator's calls not yet spread out.
