# A client's reads under overload

## Problem

[The disk's queue](disk-queue.md) refuses a read early, but the client repeated it until it succeeded. A fetch that lacked one share discarded the
other 53 and started again. At twice the disks' capacity nothing failed, the goodput fell to a third, and the median read took 22 s.

## The first design, for one client's small reads

`transfer.FetchLimiter` bounds the concurrency of one client's interactive fetches, which are the urgent ones of at most 8 KiB per share.
Bulk fetches and read-ahead do not pass it: the window and the memory budget bound them.

| Rule | Reason |
|---|---|
| There is no limit until more than 15 servers refuse one fetch, and most recent fetches are delayed | A client below saturation is not slowed. Neither one group, nor 12 lying servers, nor one overloaded placement among many can start it |
| A fetch is delayed if its median share takes 60 ms more than a round trip | The servers refuse at 150 ms, which is already twice the unloaded p99. With the slowest share, one slow server would hold the limit at its minimum |
| A refusal halves the limit, and a delayed fetch multiplies it by 0.5 to 0.8, once per round trip. Otherwise it grows by 1 per round trip, if fetches wait. The minimum is 4 | The limit follows the measured capacity |
| It ends 2 s after the last refusal or waiter | Recovery needs no probing |
| Under a limit, a fetch requests no spare shares. It still replaces late ones | Spares only add load. The delay of a hedge is relative to the fetch's own shares, so a general overload does not shorten it |
| A fetch that more than 15 servers refuse keeps its shares, repeats the refused requests after 250 ms, and penalizes no server for them | The disks do not read a share twice, and no healthy server is avoided |
| Fetches wait in arrival order, for up to the timeout. A cancelled one leaves the queue | The CLI and closed loops see no new early error. Last in, first out would starve their oldest worker |
| `Client.CheckReadCapacity` fails once the waiters exceed a quarter of the limit. The gateway calls it before a GET's lookup, and answers `SlowDown` | A refusal inside a read could end a transfer that has begun. Parts and ranges of 1 MiB or more are exempt, because they continue a parallel download |

### Measurements

`go test ./test/reads -run TestOverloadedReadsAreRefusedEarly -v`, in virtual time: 75 servers whose disks run 4 reads of 40 ms at once, a round trip of 20 ms,
files of 2 KB, and Poisson arrivals over 2 clients. The roofline is 100 reads per second on the 54 preferred servers, and 139 on all 75.
Unloaded, the p50 is 60 ms and the p99 74 to 78 ms. At 90 per second nothing is refused, and the p99 is 211 ms, as before.

At 200 per second, in a phase of 6 s that follows one of 4 s. The goodput includes the time to drain. No admitted read failed.

| Variant | Runs | Reads per second | p50; p99 |
|---|---|---|---|
| Before | 1 | 36 | 21.6; 31.8 s |
| Target of 100 ms, a constant factor of 0.9, waiters up to half of the limit | 1 | 103 | 291; 360 ms |
| Target of 60 ms, a constant factor of 0.8 | 9 | 99 to 100 | 119 to 151; 172 to 273 ms |
| The same without `CheckReadCapacity` | 1 | 99 | 3.2; 6.2 s |
| The same with 3 disks of 200 ms | 1 | 97 | 126; 236 ms |
| The same with 12 clients | 1 | 122 | 454; 758 ms |
| **Final: a factor in proportion to the delay** | 12 | 98 to 99 | 119 to 134; 165 to 213 ms |

In the first 4 s the p99 is 1.4 to 1.7 s, because the servers take the first second for a burst. In the 3 s after the load, the p50 is 60 ms again.

## One limiter for all operations

That left writes, listings, saturated cores and many clients without admission. `transfer.Limiter` now replaces both `FetchLimiter` and the fixed pools of 768 slots, and `Client.Admit`
replaces `CheckReadCapacity`. [The client's README](../../internal/client/README.md#overload) has the rules.

| Change | Reason |
|---|---|
| The signal is an operation's latency over a measured base: half more, and at least 40 ms | It exists for every kind of operation, and includes the wait for a core |
| A backlog of 512 for 1 s begins an overload | Cores refuse nothing. Closed loops of up to 512 workers see no refusal |
| The backlog counts the waits for memory too | With files of 200 KB it sat there, and the first version refused nothing |
| It drains at full concurrency before the limits start at 4 | The first rounds then measure the base. Falling to 4 at once made the backlog wait for up to 8 s |
| Only `Admit` looks at the backlog | For callers that all wait, the limit fell to 4 and gained nothing: 56 operations/s, against 433 in a closed loop |
| [The disks refuse the same reads](disk-queue.md#the-same-refusals-everywhere), and a read under `Admit` ends at that refusal | A client with one read has no concurrency to lower |
| A transfer's equal part of the memory is at least 1/128 | Waiting transfers shrank all batches. Not measured alone |

A base that rose with every delayed operation at the minimum limit drifted upward between two clients: the p99 of the test above was 249 ms. It now rises only after 5 s, to the fastest operation, and 3 runs gave 98 to 99 reads/s with a p99 of 189 to 191 ms.

### Modelled disks

`go run ./test/benchmark/virtual -run TestOverload -duration 4s`: 75 disks, zones 20 ms apart, one run each. The figures are those of the second phase at twice the rate of the closed loop.
The pages of a small dataset serve several waiting reads, so a deeper queue raises the goodput here, which it would not on 6 TB. That favors 790e806, whose queue is unbounded.

| Load | Version | Reads/s: closed loop; overload | p50; p99 in ms of the admitted | Unloaded p99 |
|---|---|---|---|---|
| `-clients 100 -rate 200 -objects 1500 -max-size 200000` | 790e806 | 180; 256 | 1,502; 2,982, after 4 s and growing | 61 |
| | Now | 170; 169 | 239; 427 | 92 |
| `-clients 100 -rate 280 -objects 800` | Ranks, 150 ms | 283; 288 | 360; 1,495 | 87 |
| | The disk's overload lasts until 2 s without a refusal | 288; 317 | 224; 642 | 110 |
| | A wait of 80 ms | 292; 308 | 217; 470 | 110 |
| The same with 2 clients | A wait of 80 ms | 290; 265 | 88; 161 | 83 |

With 800 files, 790e806 was not saturated: it served 535 of 560 reads/s. In every run the next phase had the unloaded latency again. The last three rows precede the target of 40 ms.

**Many clients keep the goodput, and miss the latency target:** their p99 is 4.3 to 4.6 times the unloaded one. All voters are among these disks, so each lookup's sync waits behind 4 reads, and reads near the threshold wait on two servers in turn.

### Saturated cores

In a model of one core and a round trip of 60 ms, twice the load gives the full goodput within 130 ms (`TestLimiterFindsTheCapacityOfSaturatedCores`).

With real processes, `GOMAXPROCS=1 coset bench --objects 200 --size 1KB-400KB --zipf 0 --read-share 0.7` ran at twice the rate of 64 workers. The host's load average was 180 to 560, and the closed loop's own rate changed by up to 1.9 times within a run.

| Run | Closed loop: before; after | Admitted per second, once limited | Their read p99; unloaded | Peak memory |
|---|---|---|---|---|
| With a target of 50 ms | 172; 325 | 230 | 190 to 330; 38 ms | 320 MB |
| The same without refusals | | 70 | 59 s | 686 MB |
| Final | 101; 132 | 83 | 200 to 430; 226 ms | 242 MB |

So the collapse is gone, but **90% of the goodput is not shown on cores**, and is probably missed. The overload was detected after 4 and 11 s, during which the p99 was up to 5 s.

## What remains

- A caller that omits `Admit` still builds a backlog for up to its timeout, and loses goodput.
- Parts and long ranges are never refused by the limiter. The gateway's memory admission bounds them, and a disk lets them wait for 5 s. Their goodput under overload was not measured.
- Saturated cores of servers or voters slow only clients that have a backlog. Thousands of clients with one operation each are shed by disks alone.
- The limit is per client, not per placement. If most of a client's reads go to an overloaded placement, its other operations are refused too.
- A small request that has been sent is not withdrawn when its caller goes.
- A client that reads a file through the gateway in short ranges can get `SlowDown` for any of them.
- No run had a repair beside the overload. The disk's queue then gives it [two steps per second](disk-time.md).
