# The tail of range reads

## Problem

During the rebuild of a group plus 2 servers, the p99 of ranges rose by a quarter, and 5 of 327,000 reads took 6 to 8 s. A read asked 54 servers and
waited for the slowest, and a fifth of the ranges were open-ended and took up to three round trips.

## Each change alone

These are round trips of 20 ms in virtual time. Each row is a test in `test/reads`, run on the previous release and on this version.

| Change | Case | Before | After |
|---|---|---|---|
| 3 spare shares in the first 2 MiB | 3 slow servers, other ones for each read | 2 | 1 |
| All 60 shares while a group is down | 6 slow servers in 4 groups | 2 | 1 |
| The first request follows recent ranges | 64 open-ended ranges of 4 KB to 1 MiB: how many take a second round trip | 16 | 1 |
| | Their mean share bytes | 0.72 MB | 1.34 MB |
| The version comes from a voter in the client's site, with a hedge of its own; 8 voters are asked | 2 slow voters | 3 | 1 |
| A removed placement is remembered | The first read of a part whose move has ended | 2 | 1 |

Spares cost 5.6% more bytes, or 11% while a group is down. A hedge cannot replace them: it starts after 1.5 round trips and takes one more.

The first request is capped at twice the mean that the old rule would have fetched for the same history. A cap of twice the old first request, 680 KB, would leave
8% of those ranges with two round trips (computed), which is above 1% of all reads. The price is a lag: after such a mix, 64 short ranges fetch a mean of 1.2 MB before the size is back at 0.42 MB.

Sorting all catalog requests by the voters' latency failed: a voter without a measurement was never asked. Only lookups prefer near voters.

## The reads of 6 to 8 s

We went through the waits that a read can meet without a hedge.

| Wait | Finding |
|---|---|
| A call to a server without power ends only with its dial, after 8 s | Reproduced: 8.09 s. A fetch never repeated a failed request. After a brief failure left it below rank 54, it asked the lost group, and counted those calls as possible answers, so it neither failed nor started again |
| The hedge came at up to 6 times the time for half of the shares | By reading, a pause of 1.2 s could become 7 s. Not reproduced. The margin is now at most 250 ms, or 4 times the link's current transit time |
| A timer set from one outlier of the link's estimate ran for up to 7.5 s | By reading. It is now evaluated again within 250 ms |
| The lookup | It hedges, and falls back to ReadIndex after 500 ms. Unchanged |
| The map's revalidation, 1 s; the backoff of retries, 0.5 s; the lease of admission, 3 s | They need 10 s without any catalog reply, a failed fetch, and 768 concurrent reads. Unchanged |

A fetch now repeats retryable failures when nothing else is left, and ends if it needs servers that are both silent and known to be down. The read then asks the catalog
for the placement. We have no trace of the five original reads, so the match is by duration and conditions.

## One hedge delay

The old delay was a multiple of the time for half of the shares, adapted so that 5% of fetches hedged. Reads that started together hedged falsely, because their second half waited
behind each other's. The reference is now the slowest share that has arrived, which grows with that queue. `TestTransfersFillSlowLink` again allows no hedge, also with four clients on one link.

## One table of penalties

Lateness, refusals, missing shares, wrong shares and stalled writes each had a duration of their own. Now a fault costs 1 s, and 8 times as much if the server fails again at its next use.
We rejected growth by elapsed time alone on paper: under repair every server is late now and then, and all would reach the longest penalty. Reads and writes keep separate entries, because a
server that is being rebuilt lacks shares but stores new ones.
