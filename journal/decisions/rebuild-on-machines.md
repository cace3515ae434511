# Why real machines rebuilt slowly where virtual time did not

## Problem

At [full size](time-breakdown.md) a group was rebuilt at 70 MB/s in all, with steps waiting in the throttle and idle links. A server was rebuilt at 22 MB/s, and in virtual time at 126.

## A group: two faults of the link's window

The virtual benchmark had ideal machines. `go run ./test/benchmark/virtual -run Rebuild/extents -scenarios group -server-bytes 200000000 -host-rate 10000 -local-delay 500us -jitter 2ms -stolen-time 0.1`
gives them jitter and pauses. It rebuilt 3 MB/s per target, and the real run 4.7 per lost server. That run recorded no windows, so only this likeness ties the two together. A log of the 20 windows showed two causes. Every job needs every link, so the worst window sets the rate.

1. **A distant arbiter.** A sender has one request at its arbiter, and got the window's bytes of 1 ms. With 3 ms to the arbiter it filled less than half of the window, and an unused window does not grow. Windows stayed
   at 300 KB for a minute, with fragments of 16 KiB and no queue. The link model had no arbiter. A fragment now lasts for the time that the window has waited for its request.
2. **Pauses.** A machine that pauses delays all its probes of that time, which fills a whole round. It also holds the most leases, so it is the host that probes. Windows fell from 10 MB to 200 KB in 8 s.
   Probes that start apart and end together now count as a pause, because a queue would release them at its own rate. A machine's own window still counts them.

| Design, one run each | MB/s per target | Time | Reads over 100 ms |
|---|---|---|---|
| Before | 3; 3 | 58; 60 s | 7 of 2,666 |
| Pauses ignored, alone | 3 | 58 s | |
| Fragments that cover the wait, alone | 18 | 11.0 s | |
| **Both (kept)** | 29; 24 | 6.8; 8.4 s | 16 of 497 |
| No window on links, which is the limit here | 56 | 3.5 s | |

The remaining difference is the start: the windows take up to 3.5 s to open, one phase of a job after the other. They then exceed their load. The read p99 of these short rebuilds is 190 to 200 ms against 75, with and
without windows on the links. The loss causes 7 of the slow reads; we did not find the cause of the other 9.

The next table has the link model, with 8 hosts that are paused for half of the time, in pauses of 10 ms. The ratio is the worst of `TestRepairTakesWhatReadersLeave`, whose bound is 1.3.

| Rule against pauses | Utilization | p99 ratio | Verdict |
|---|---|---|---|
| None | 0.27 | 1.29 | |
| No decrease while a quarter of the last 300 ms' probes met no queue | 0.20 | 1.27 | No gain |
| The same, if 15% of the last 150 ms' probes met at most a quarter of the target | 0.60 | 1.33 | It also ignores the readers' bursts |
| Of probes that end together, only the last counts | 0.54 | 1.30 | |
| **None of them counts (kept)** | 0.54 | 1.28 | |

Not built: several requests at the arbiter. They would keep the fragments short, but a grant that arrives before its step would be wasted, and tiny fragments cost four messages each.

## A server: the benchmark's layout

"Waiting in the pacer" was misread. That function waits for acknowledgements, and a local repair crosses no link between zones. The whole group ran on one machine, which received 10.5 bytes per rebuilt byte through
a user-space tunnel: 1.9 Gbit/s at 22 MB/s. Its 8 cores would allow about 75 MB/s (computed). We did not measure the tunnel's limit. [The harness](../../test/benchmark/fleet/README.md) has a layout with a machine for each server.

## CPU time

`go test ./internal/repair -run '^$' -bench Job` and that of 790e806, alternately, on an AMD EPYC at a load average of 1,500. It excludes handshakes, first page faults and the targets' writes.

| Per rebuilt GB or byte | 790e806: CPU-seconds | Now | Ratio; that of the target | Bytes: all; across zones |
|---|---|---|---|---|
| A server, 40 groups | 110, 116, 124 | 44, 46, 51 | 0.40; 0.34 | 31.5; 0 |
| A server, 5 groups | | 89, 92, 97 | 0.79 | 70.0; 0 |
| A group, 40 groups | 35, 36, 37 | 22, 23, 27 | 0.65; 0.43 | 11.8; 6.75 |
| A group, 5 groups | | 23 (one run) | | 11.4; 7.2 |

These are below the targets of 80 and 35, but only because this processor is twice as fast as [the earlier one](repair-lanes.md#cpu-time). The ratios miss as before.

### A short rebuild on one host

`test/benchmark/main-job.sh` showed a regression: a group plus 2 took 17 to 19 s, and 10 to 12 s at 790e806. These runs have half of its data, 0.76 GB, and last until the cluster is healthy. The host's load varied from 130 to 1,500.

| Design | CPU-seconds | Page faults, millions |
|---|---|---|
| 790e806, which verifies later | 72, 77 | 1.9, 1.7 |
| Windows for 512 MiB | 119, 120, 128 | 6.1, 5.8, 4.8 |
| The same without the immediate verification | 100 | 3.3 |
| **Windows for 128 MiB (kept for a cluster on one host)** | 65, 63 | 1.7, 1.9 |

The windows cover round trips and group commits on separate machines. On one host they made 75 processes touch 25 GB for the first time. Windows that grow with the age of a rebuild would help all
clusters, but would slow the start that already limits short ones; we did not build them. `make bench-disks` is on one host too, so its published rate precedes this change.

The profile with the large windows has no other large avoidable part:

| Share | Work |
|---|---|
| 20%; 26% | Sending; receiving, each with TLS and the kernel's TCP |
| 12% | Go's scheduler, and 4% its monitor thread |
| 8% | Drawing pads |
| 6% | Reading shares, and 2% the checks |
| 9% | Page faults, as part of the rows above |

## Crashes

`go run ./test/benchmark/virtual -run TestCrashes -groups 10` with a crash every 3 s, one run each. The target is a loss of at most a quarter of the rate.

| Rebuild; crashing role | `-server-bytes` | Seconds: without; with | Loss of rate |
|---|---|---|---|
| A server; outside dealers | 40000000 | 8.95; 8.94 | None |
| A group; processing nodes and dealers | 140000000 | 33.5; 35.4 | 5%, [earlier](repair-memory.md#crashes) 23% |

## The targets

| Row | Limit, and how it is counted | Designs and their numbers | What stands in the way |
|---|---|---|---|
| A server: 150; 100 MB/s | [200 MB/s, less 6 seeks per commit and 3 per file: 135 to 155](repair-order.md#roofline) | [Orders, readahead and syncs](repair-order.md#design). 120 to 136 for extents, and 117 to 137 for stored parts, in virtual time; 790e806 has 15 on the same disk model | The target's disk is 85 to 91% busy. On one machine, 70 bytes per byte saturate the cores |
| With clients: 90 MB/s; 1.2 | 70% of the disk's time: 140 | [Runs of 1, 2 and 4 MiB](priority-queue.md#disks); verification with and without the helpers: 54, 81 | The helpers' disks are 97% busy at 88 MB/s, because each client's seek costs repair another |
| A group: 100 MB/s | As for a server | [Four starts of the window](priority-queue.md#the-start): 64 to 105; the table above | The start. A longer rebuild reached 144 MB/s in its second half |
| CPU time | [70 for a server with `crypto/tls`](repair-memory.md#cpu-time) | [Lanes, job sizes and entropy](repair-lanes.md#cpu-time), each alone | TLS, its copies and the system calls |

Virtual time needs this release's test cluster, so 790e806 has no figure in it, and the changes of the order were [measured only in part by themselves](repair-order.md#measurements).

## One server per machine, with capped disks

In the fleet's runs 15 servers share one machine's cores and tunnel, and the disks are a model. What do the rebuilds reach when each server has its own machine, and the hypervisor caps its disk? One machine cannot answer that.

One run of d11c0aef on 75 machines of 4 cores, in 5 groups with 20 ms between zones. The servers were the ordinary binary on ext4, capped at 150 operations and 200 MB per second, with dropped page caches.
Each held 4.9 GB of 203 GB, stored in S3 parts. Rates are the growth of the target's directory. No rebuild was run to its end.

| Work | Measured | Target |
|---|---|---|
| A server without clients, over 110 s | 21 MB/s, rising from 17 to 26 | 150 |
| The same rebuild beside 80 cold ranges per second, over 36 s | 26 MB/s. None of 3,240 ranges failed; p50 38 ms, and p99 2.9 s, with new gateways and no healthy run to compare | 90 |
| A group, per target, over 60 s | 20 MB/s | 100 |

**So the rates in virtual time do not hold on machines, and the guess about the shared tunnel was wrong.** In the server's rebuild, each of three sampled members used 0.3 to 0.5 cores, and its machine about 1 of 4. A helper made 22 to 30
reads per second, and received 80 to 120 MB/s. The sampled servers of the other groups read as much from their disks, presumably for the verification. Nothing measured was saturated, and one sampled machine lost over half of its
time to the hypervisor. Every step needs all 15 members, so one such machine may set the pace; that was not shown. The next run should record in which function the steps wait.
