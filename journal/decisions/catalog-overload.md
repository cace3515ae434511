# The catalog under a burst of new clients

## Problem

[At full size](time-breakdown.md), 9,000 new clients at 2,660 operations/s collapsed the catalog. 77,000 goroutines of the voters waited in the consensus layer, and their disks were 96% busy at a tenth of that rate.

**The disks were a wrong guess.** A group commit syncs without a pause at any rate above one record per sync, so its disk is always busy. That adds 25 to 45 ms to a lookup, and limits no rate.

**The waiters were lookups with ReadIndex**, in the model below. Only a proposal or ReadIndex waits in that function, and labs' proposals were already limited to 1,024. The steps are these:

1. The handshakes delay a new client's dials beyond 500 ms, so it abandons its leaderless lookup and falls back to ReadIndex.
2. The fallback asks one more voter every 150 ms, and so reaches all 10.
3. Each of them sends the audit record to the 9 others. A lookup now costs up to 108 requests instead of 8, and 90 of them share Raft's connections.
4. The slot of a query was taken only after ReadIndex, so nothing but the transport's memory bounded the waiters: 14,336 per voter.
5. A client whose map takes over 3 s cancels the fetch and starts again, with a hedge every 150 ms.

## Roofline

A request costs a voter about 0.1 ms of CPU time, and a handshake about 1 ms. An operation needs 7.4 requests, so 2,660 per second take a fifth of a core on each of 10 voters.
The handshakes of 9,000 clients take 7 to 9 s of one core on each. So one free core per voter can carry the burst with a backlog of a few seconds, but not if each operation costs 5 times its requests.

## The model

Virtual time has no cost of computation, so `catalogload.Processors` gives each server one core. A request takes a set time, one between servers twice that, and a handshake 10 times.
One handshake and all read loops wait for the core in arrival order, and a loop then handles all that it has received. The load is 87% lookups and 13% commits, without shares, with a timeout of 30 s.

Three earlier models were wrong. With one wait per message, Raft's connection never caught up, and 93% of the operations failed. With free handshakes, a second dial overtook every ping, so clients replaced their
connections. With all handshakes in the core's queue, Raft waited behind them, which the handshake slots prevent. **The final model collapses less than the fleet did**, so it shows a sufficient mechanism for a backlog, and not that it was the only one.

## Measurements

`go run ./test/benchmark/virtual -run CatalogBurst -clients 100 -request-cost 3ms -duration 10s -rates RATE`, on modelled disks with zones 20 ms apart. That is a thirtieth of the rates of one real core, and
3 s of handshakes per voter. The cores' roofline is about 430 operations/s, or 300 with those handshakes. The goodput counts what ends within the 10 s. Each figure is one run.

| Offered per second | Version | Goodput | Failed | p50; p99 in s | Lookups with ReadIndex and copies, per operation |
|---|---|---|---|---|---|
| 160 | Before | 122 | 0 | 0.67; 12.8 | 8.2 |
| | **After** | 159 | 0 | 0.10; 4.2 | Under 0.1 |
| 250 | Before | 133 | 0 | 3.1; 24.1 | 11.6 |
| | Only the entry queues | 132 | 0.6% | 3.9; 29.3 | 14.3 |
| | Only the spacing of attempts | 130 | 0 | 3.5; 22.9 | 11.5 |
| | Only the later fallback | 209 | 0 | 0.56; 10.0 | 2.0 |
| | **After** | 217 | 0 | 0.51; 9.3 | 1.5 |
| 340, two runs | Before | 121, 137 | 12%, 28% | 11.9; 30 and 10.8; 30 | 13 in the first |
| | **After** | 224, 231 | 1.6%, 0 | 1.0; 30 and 0.94; 18.5 | 7 in the first |

At 340 the term rose by 0 and 2 before, and by 4 and 0 after. With 900 labs, 1 ms and 266 operations/s, which is a tenth of the fleet's burst on one core per voter, the goodput rose from 153 to 208, and the p50 fell from 3.7 to 0.96 s.
Map requests per operation fell from 13.5 to 3.7. In both versions the next 10 s had the usual latency.

With `-request-cost 0 -duration 2s`, the modelled disks carry the highest rate that was tried, 10,640 operations/s: the p50 is 61 ms before and after, and the p99 145 and 149 ms, against 54 and 119 ms at 2,660. All keys were cached.

| Change | Reason |
|---|---|
| A new client, too, waits for two replies before it falls back, and each further answer restarts the timeout | This is nearly the whole gain. The early fallback was for replaced voters, so it now follows an answer or a lineage of whose voters the client knows no quorum. That case's latency was not measured again |
| A late quorum still decides a lookup that has fallen back | Otherwise a refused fallback would discard answers that the voters have paid for |
| A call waits half of the time since the last prompt reply, up to 2 s, and also after its second refusal | No goodput alone, but half of the map requests. A query that all voters refuse for 20 s sends under 25 requests. A hedge delay that doubles had been [rejected](../bugs/catalog/listings-time-out-under-overload.md); this one costs five frozen voters 0.1 s, by calculation |
| A refresh of the map gets 10 s after one that has timed out | Not measured alone |
| [Bounded entry queues](../../internal/catalog/README.md#overload) | No gain alone, and their refusals cost requests unless clients back off. They bound the memory and the waiters for Raft's mutex, and keep the servers' queries from using Raft's reserve of request memory |

## What the queues left

While the voters' cores stayed saturated, Raft's messages waited in Go's scheduler behind the read loops of all labs. A refusal costs as much as a lookup, so no queue of the voter helps.
That probably also explains the [slow listings](../bugs/catalog/listings-time-out-under-overload.md) and the [lost quorum](../bugs/catalog/overload-costs-quorum.md) on saturated machines.
At twice the cores' capacity for 12 s, with 60 labs and 10 ms, the goodput was 121 per second against a roofline of about 128, but the term rose and 14% of the operations failed. That is about the share of the commits.

| Option | Verdict |
|---|---|
| Slots for the read loops of labs, as for handshakes | Not built. They protect Raft only if they are fewer than the cores, which lowers every server's peak rate. That needs a measurement with real processes |
| Copies of audit records in batches | Not built. It changes the wire format, and copies are now rare outside listings |
| Cancelling a leaderless request whose caller has gone | Not built: a cancellation costs more than the answer. Every other request leaves its queue when it is cancelled |

## A regression of the later fallback

With most voters replaced, a new client now falls back only after its dials, and the fallback chose among the current voters at random. A second dial then cost two more round trips.
`TestThreeLiarsLoseNoFileOverPartlyWrongMoves`, whose client has a round trip of 400 ms and a timeout of 2 s, failed in 8 of 16 runs, against none of 12 before. Preferring the voters that an answer named left 4 of 14.
The fallback now first asks those that the answer named and that the client already knew, because it has dialed them.
With that, 28 of 28 runs passed.

## Saturated cores, with real processes

The ten voters of `coset dev` ran with `GOMAXPROCS=2` on two cores together, and `test/benchmark/overload` offered 87% lookups and 13% commits from 1,000 clients. They carry about 1,100 operations per second.
Other work kept the machine's load average at 70 to 500 and took a varying part of those cores, so each figure is one noisy run. Runs in which the generator was starved are left out.

| Version, at twice the capacity | Goodput per second | A server's query, p50 | Leader | Afterwards |
|---|---|---|---|---|
| Before, from 1.4 to 2.7 times | 20 to 270 | Timed out | Changed | Commits still failed after 12 s |
| Permits and refusals, under `Admit` | 1,150 to 1,250 | 0.5 to 0.6 s | Kept | Normal within 5 s |
| The same, with callers that wait | 670 to 1,200 | 1.5 to 6 s | Changed in 1 of 2 runs | Normal after 20 s |
| The same, with clients that ask for no permit | Under 150 | Timed out | Changed in 2 of 2 | |
| With turns; callers that wait | 970 to 1,530 | 0.3 s | Kept | |
| With turns; no permits | 190 to 410 | 0.7 to 0.8 s | Kept | |
| **Final**, under `Admit`, at 2,400 per second | 910 to 1,140, against 1,100 to 1,130 at 1,200 per second | 0.2 to 0.4 s | Kept | The p50 was normal within 5 s, and the p99 within 10 s |
| **Final**, no permits | 60 to 110 | 0.9 to 5.5 s, and 8 of 60 timed out | Kept | |

- **The signal is the wait since the kernel received the request** (`TCP_INFO`). The backlog is in epoll's list and Go's run queues, where no counter of the voter sees it. A wait counts only if enough requests of labs
  passed meanwhile, so a paused or starved process refuses nothing. With one count for both limits, slow cores reached them together, and the model's goodput was 83 instead of 148 per second.
- **A refusal is not as costly as a lookup.** That was the model's assumption. Reading and answering take about a fifth of a voter's time. But a lookup has eight requests, and its refusal caused a fallback, so the client asks one voter first.
- **Refusals alone did not protect Raft.** The backlog moved to Raft's mutex, for which 6,700 handlers waited, and the read loops then looked prompt. The turns bound the handlers that start in one round of the scheduler. They apply only while the voter is busy,
  so they cost no peak rate, which was the objection to slots for read loops.
- **Rejected without a trial:** a shedding level that the voters publish. A client with one operation in 3 s would act on an old one.

**Cost.** One more round trip per operation during an overload, and one system call per request. Near the capacity `Admit` refuses a few percent of the operations.

## What remains

- Clients of 0.5.0 repeat and multiply refused requests until the refusals take the cores. The leader stayed, but the goodput did not.
- Callers without `Admit` keep their backlog for up to their timeout, so the latency is normal only once that has drained.
- The limits count requests, so a voter whose requests take tens of milliseconds each delays a server's query by seconds. `TestKnownBugSaturatedCoresDelayTheQueriesOfServers` shows it, with 40 ms.
- Share traffic and handshakes are not metered.
