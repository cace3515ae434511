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

They were measured only together, one run each, with readers at 30% of 300 Mbit/s and a healthy p99 of 70 ms:

| p99 | Before | After |
|---|---|---|
| The first 3 s after the loss | 436 ms | 111 ms; 129 to 172 ms in six runs with other files |
| Then, with repair paused | 480 ms | 80 ms |
| During the rebuild, behind a priority queue | 462 ms | 81 ms |

The last rule first covered only servers that had refused. A trace of the first seconds showed a client that took a whole healthy group for slow, and again asked one server at a time. The wider rule has a test, but no measurement.

## Left

The rest of the first seconds is one new dial to the restarted servers, and about 100 ms in which lookups wait, a second after the loss.
A read that meets the loss needs a second round trip, and so does the first after each penalty ends, at most once a minute. Asking such servers as extras would save the latter.
