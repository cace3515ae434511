# Reads after a loss

## Problem

With repair paused, the loss of a group plus 2 raised the read p99 1.76 times on busy links without delay. We had attributed that to bytes: a reader in the lost zone fetches 58 shares over its link instead of 43.
With a round trip of 20 ms, [in virtual time](priority-queue.md#method), it was 6.9 times, and the readers in the lost zone were the only ones without a problem.

## Cause

A trace of the slow fetches showed up to 12 round trips. A burst on one link makes a few healthy servers late, and the client then avoids them like the 17 that lack their shares. With 22 servers avoided, the others no longer
have rank 54. The fetch took the rest in the order of their indexes, which began with the empty group, and replaced each refusal with the next server of that group.

## Changes

- A penalty records whether the server was only late. Such servers go before those that have refused, and a group that has mostly failed goes last.
- While there is no spare rank, the start of a range also asks the late ones.
- The replacement for a failed share brings spare shares again. If only unhealthy servers or those of a failed group are left, all are asked at once. Neither applies under overload.

Together, one run each, with readers at 30% of 300 Mbit/s and a healthy p99 of 70 ms:

| p99 | Before | After |
|---|---|---|
| The first 3 s after the loss | 436 ms | 111 ms; 129 to 172 ms in six runs with other files |
| Then, with repair paused | 480 ms | 80 ms |
| During the rebuild, behind a priority queue | 462 ms | 81 ms |

The last rule first covered only servers that had refused. A trace of the first seconds showed a client that took a whole healthy group for slow, and again asked one server at a time. The runs below include the wider rule.

## Each change by itself

The limit is the healthy p99, plus the time of the 15 further shares on the lost zone's link: about 1.15 times healthy. In the first seconds a read needs one more round trip, which is 1.3 times.

Each cell has two runs of `go run ./test/benchmark/virtual -run Links -files 3 -phase-duration 8s`, with `-read-seed` 1 and 2. The healthy p99 was 69 to 71 and 64 to 66 ms. Temporary switches turned the changes off.

| Code | p99 of the first 3 s, ms | Then, with repair paused, over healthy |
|---|---|---|
| 790e806 | 336; 477 | 7.15; 7.66 |
| Today's, without the three | 289; 458 | 7.15; 7.39 |
| Only the order: late servers before those that refused | 169; 171 | 1.09; 1.01 |
| Only the late servers as spares | 174; 181 | 1.92; 1.61 |
| Only the replacement with spares, or all at once | 111; 138 | 1.52; 1.18 |
| **All three (kept)** | 171; 124 | 1.14; 1.02 |

The order removes the lasting cost, and the replacement most of the first seconds'. The second change adds nothing that these runs can show beside the others. The first seconds have only 550 reads, so their p99 is the sixth slowest.

## Left

The rest of the first seconds is one new dial to the restarted servers, and about 100 ms in which lookups wait, a second after the loss.
A read that meets the loss needs a second round trip, and so does the first after each penalty ends, at most once a minute. Asking such servers as extras would save the latter.
