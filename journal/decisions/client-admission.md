# A client's reads under overload

## Problem

[The disk's queue](disk-queue.md) refuses a read early, but the client repeated it until it succeeded. A fetch that lacked one share discarded the
other 53 and started again. At twice the disks' capacity nothing failed, the goodput fell to a third, and the median read took 22 s.

## Design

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

## Measurements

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

## What remains

- Nothing was measured on real processes. `make bench-disks` and `coset bench` do not call `CheckReadCapacity`, so their backlog still grows, as does that of any open loop that omits the call. Memory was not measured.
- Many clients miss the latency target, because each keeps 4 fetches. Thousands of clients with one read each are not limited at all. That needs a rate below one fetch per round trip.
- The limit is per client, not per placement. If most of a client's reads go to an overloaded placement, its other reads are refused too.
- Writes, bulk reads and saturated cores have no such admission. `overloaded-client-loses-goodput.py` was not run again.
- A small request that has been sent is not withdrawn when its caller goes.
- A client that reads a file through the gateway in short ranges can get `SlowDown` for any of them. The small fetches of a long transfer, such as pages of its manifest, wait in the same queue as new reads.
