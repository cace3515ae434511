# One queue in front of each disk

## Problem

Every request went to the kernel as it arrived.

- At twice the disks' capacity the median read took 18 s, nothing was refused, and a voter's log waited behind all of it.
- Repair read each key block and each range by itself, and its throttle cut that into single steps with pauses: 5 MB/s beside clients.
- A target synced for every 32 shares. The first version of the batch calls, which only looped over the single ones, made 104,000 seeks per rebuilt GB in a cluster of 75.

## Design

[The package's README](../../internal/share/README.md#the-disks-queue) has the rules. These are the reasons.
[disk-time.md](disk-time.md) has since replaced repair's fixed quarter and the order of the lowest ranks.

| Choice | Alternative, and why not |
|---|---|
| A short queue in the kernel, and the long one in the server | I/O priorities need BFQ or a recent `mq-deadline`, do not apply to writeback, and know no labs. With 4 operations in the kernel, a voter's sync waits about 30 ms without any rule of its own |
| The number of slots follows the monitor's service time | A constant that suits a hard disk would idle an SSD |
| `fairqueue`, which the catalog uses too | It already had the turns, the estimate of the wait and the early refusal |
| The short limit applies only after 1 s of waiters, and not to bulk reads | A gateway's burst of 100 cold ranges is no overload. A bulk reader has a window, so its wait already slows it, and a refusal would only add a request |
| A sync waits in the queue, but is never refused | A refusal would close the share |
| While clients wait, only recently read ranges try the page cache | A miss with `RWF_NOWAIT` starts the read, so every request would have reached the kernel ahead of the queue. `mincore` needs a mapping, and `cachestat` Linux 6.5 |
| Repair yields before each MiB, and after 80 ms takes 4 MiB | Strict priority starves it under overload. A fixed share in single steps spends more on seeks than on bytes: 1 MiB takes 5 ms, and its seek 7 |
| Rebuilt shares go to the clients' log, at most 8 MiB at a time while there are clients | A log of their own would break the rule that of two records the later position counts |

## Roofline

For 150 seeks and 200 MB per second, computed:

| Work | Bound |
|---|---|
| A helper, shares in the logs | 200 MB/s: batches follow each other without a seek |
| A target, commits of 32 MiB in the log | 185 MB/s |
| A target, extents of 6 MB in commits of 64 MiB | 148 MB/s: a seek per file, and 5 per commit |
| A helper whose clients use 30% of the time in single seeks | About 105 MB/s: each of the 45 pauses per second begins with a seek back |

## Overload

`make bench-disks FLAGS='-scenarios overload -min-size 100MB -max-size 200MB -healthy-duration 10s'`, one run on 32 cores at a load average of 250 to 400:

| Offered, of the disks' time | Ranges per second | p50; p99 | Failed |
|---|---|---|---|
| 30% | 58 | 62; 125 ms | 0 |
| 100% | 159 | 1.7; 7.1 s | 0 |
| 200% | 108, including the time to drain | 10.1; 30.5 s | 0 |
| 30% again | 57 | 74; 143 ms | 0 |

The servers recover at once. The wait is now in the clients, which repeat every refused request until it succeeds. So the targets for goodput and latency need [admission in the client](client-admission.md) too.

## The same refusals everywhere

A read needs 54 disks. With thousands of labs, each has one waiter, so the turns are the order of arrival, and each disk refuses other reads. An overloaded disk therefore serves by a rank that all servers
derive alike, as WeChat's DAGOR does with its priorities. In `TestOverloadedDisksRefuseTheSameReads`, each read needs 8 of 16 disks, at twice their capacity of 1,600 reads:

| Order | Complete reads |
|---|---|
| Arrival, with a wait of 150 ms | 356 |
| Rank, 150 ms | 1,300 |
| Rank, 80 ms (chosen for its latency; real reads have 21 other servers) | 1,196 |

A threshold for the rank would refuse without any wait, but needs a controller on each disk, and idles it when wrong. A lab can compute its ranks, so its recent reads are added: 4 times as many outweigh any choice.
[client-admission.md](client-admission.md#modelled-disks) has the whole system against 790e806: a p99 of 427 ms instead of 2,982.

## What remains

- A client cancels only its bulk reads. A small one whose caller has gone is dropped when its connection closes, or refused by the limit on its wait.
- Lookups in the index, compaction and erasure do not pass the queue. The fingerprint scrub yields to clients, but takes no turn, so it can interleave with repair.
- The voter's wait is tested on a simulated disk only.
