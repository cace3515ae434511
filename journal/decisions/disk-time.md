# Who gets a busy disk's time

## Problem

[Repair's fixed quarter overloaded disks](../bugs/store/repair-overloads-busy-disks.md) that clients used to 73%. [The package's README](../../internal/share/README.md#the-disks-queue) has today's rules.

## Roofline

A disk has 150 operations per second, and a step is 1 MiB. Behind a cap, clients at 30% leave 105 steps per second, and at 70% 45. On a hard disk each pause begins with a seek back, which leaves
about 105 and 35. A step that has started delays a client by up to 12 ms.

## Design

| Choice | Alternative, and why not |
|---|---|
| Lateness is a state of the queue | A flag per call: late work waits for the turn of any other |
| A job has its own flag | Its urgency level also counts retries, and is in an array to which 0.5.0 accepts no further field |
| A call is late after 10 minutes; renewal's after 30 s | 30 s for all: a scrub's job waits a minute behind a rebuild, which would then always be late |
| Late work does not pass a waiting small read, and the queue that steps cause is no overload | With only the first rule, late work at 85% caused 6 refusals in a minute |
| A commit waits for its steps before it locks the log | Waiting under the lock would stop the clients' writes for seconds |
| The queue estimates a device's limit on operations | A token bucket looks idle until it is empty. The model assumes 15 tokens and a timer of 100 ms; the real cap's were not measured |

## Measurements

`go test ./internal/share/store/diskqueue -run 'Takes|Late' -v`: one modelled disk, a minute of Poisson arrivals, and background work that always waits. Latencies include 20 ms of round trip.

| Disk, clients | p99: healthy; with steps | Steps per second |
|---|---|---|
| Hard disk, 30% | 39; 45 ms | 104 |
| Hard disk, 70% | 74; 78 ms | 33 |
| Hard disk, 85% | 119; 131 ms | 15 |
| Hard disk, 70%, late | 74; 83 ms | 31 |
| Capped, 30% | 20; 20 ms | 103 |
| Capped, 70% | 20; 20 ms | 34 |
| Capped, 70%, late | 20; 120 ms | 42 |

The estimate of the limit took these tries:

| Variant | p99 at 30%; 70% |
|---|---|
| Only steps detect a stall. But steps start when the bucket is fullest, so clients meet the stalls | 120; 107 ms |
| Clients' reads detect them too | 42; 76 ms |
| A step waits for the estimate up to 150 ms, not 50, and the estimate falls more slowly | 80; 20 ms |
| **A stall counts from the last progress, not from the start of the first request that returns (kept)** | 20; 20 ms |

Whole servers on modelled hard disks, `go run ./test/benchmark/virtual -run 'TestRebuild$/extents' -scenarios server -server-bytes 400000000 -client-load 0.7`, one run each, with 270 to 1,500 reads per p99:

| Clients | Code | MB/s | p99: healthy; in the rebuild |
|---|---|---|---|
| 30% | A fixed quarter | 86 | 63; 71 ms |
| | Idle time | 76 | 60; 72 ms |
| 70% | A fixed quarter | 55 | 84; 122 ms |
| | Idle time | 31 | 106; 127 ms |

The calibration gave the second of each pair 4 more ranges per second. Later runs with 600 MB per server gave 87 MB/s with 61 and 73 ms at 30%, and 39 MB/s with 87 and 131 ms at 70%.

On separate machines with a cap of 150 operations per second, one run, before the key blocks were cached at the start:

| Ranges per second | Reads per second and disk | MB/s | p99: healthy; in the rebuild |
|---|---|---|---|
| 55 | 41 to 50 | 65 | 48; 71 ms |
| 130 | 93 to 112 | 28 | 48; 88 ms, and no refusal |

So the ratios of 1.2 and 1.5 are missed there. The run does not say whether the disks, the cores or the network add that latency. A voter's syncs do not pass the queue, which therefore sees
them only as stalls. Requests above 1 MiB would save operations under the cap, but need large folios, which we expect only from the kernel's own readahead. That would bypass the queue, and was not built.

## Goodput

Complete reads of a capacity of 1,600, in `TestOverloadedDisksRefuseTheSameReads`:

| Order; wait | Reads |
|---|---|
| Rank; 80 ms | 1,196 |
| Arrival below a threshold, which is a quantile of the recent ranks; 80 ms | 1,260 |
| The threshold from the hashes' distribution, and from the first burst on; 80 ms | 1,294 |
| 160 ms below the threshold | 1,363 |
| **160 ms up to a tenth above it (kept)** | 1,371 |
| 160 ms for all | 1,373 |
| The right threshold as a constant; 80 ms, 200 ms | 1,326; 1,416 |

The whole system, in the second overloaded phase of `go run ./test/benchmark/virtual -run TestOverload -duration 4s -clients 100 -rate 280 -objects 800`, one run each:

| Order; wait | Reads per second | p50; p99 |
|---|---|---|
| Rank; 80 ms | 303 | 216; 444 ms |
| **Kept** | 310 | 241; 493 ms |
| 160 ms for all | 308 | 262; 572 ms |

So it gains 2% there, for about a tenth more latency. We expect more for reads that have few other servers, as after the loss of a group; that was not measured.
