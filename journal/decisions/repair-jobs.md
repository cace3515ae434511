# The shape of a repair job

## Problem

The protocol fixes who sends what, but not how segments are batched into jobs. With 50,000 files of 1 to 40 KB on 600 servers, a
lost group has 8 placements of about 780 segments and 420 KB per share index. That is 51 MB to rebuild, yet the first version took
237 CPU-seconds. A profile showed 71 s in TLS handshakes, about 120 s in messages and thread wake-ups, and 11 s in drawing pads. The
field arithmetic did not show. All figures here are from one 32-vCPU machine; "busy" means that other work saturated it, which
inflates CPU time.

Key pads are the cause of the handshakes. Their threshold is N-1, so all 54 helpers deal to all 69 helpers and targets: 3,672
connections per placement. No sparser graph will do: if 52 helpers and a target collude, only the link between the other two hides
their shares.

## Options

| Choice | Tried | Result |
|---|---|---|
| Key blocks | In every job | Not built: 14 jobs would repeat 3,672 messages each |
| | In one job per batch | Kept. The store holds the 40-byte parts until the data arrives |
| Key pads between helpers | One call each way | 3,672 connections per placement |
| | One call, with the answer in the response | Kept: 2,241. The direction depends on the two server IDs only, so later jobs reuse it |
| Data jobs per small batch | 14 of 30 KB, so that every helper is a processing node once | About 186,000 calls per rebuild, counted from the plans |
| | 4 of about 100 KB | Kept: about 70,000 calls. Large batches still use multiples of 14 |
| | One job, with a different processing node for each range | Fewest calls, on paper. Not built: a plan gives a job one processing node per group |
| Dealer count N | 12 + sqrt(12 x bytes / 20 KB), at most 35 | Kept. 13 dealers would need the fewest connections, but each would send 69 times the batch |
| Pads without acknowledgement | | Not built: the acknowledgements were about 35 of 248 CPU-seconds, but a lost pad would stall a job until its timeout |

The exchange, the 4 jobs and the placements below went in together: 237 CPU-seconds (busy, no load, a group) became 182 (busy, light
load, a group plus 2 servers). They were not measured one by one.

## The busiest helper

It carried 2.27 times the mean. The guess was the processing nodes; the cause was the placements. With 8 groups per zone and 8
placements per group there is no slack, and the greedy generator let groups meet twice, so only 338 of 432 helper roles fell on
distinct servers. Lines over GF(8) make any two groups meet exactly once. Dealers now take slots 1 to 8, one per placement of the lost
group, and processing nodes start at slot 9, so no server has both roles in a short rebuild. The ratio is 1.30 to 1.32 with direct
aggregation and 1.41 to 1.49 with forwarded, in which a processing node also receives the previous group's sums.

## Wrong guesses

- **Sequence numbers are dense.** The queue first cut an index into ranges of 4,096 sequence numbers. All placements draw from one
  counter, so a range held 60 segments and key pads were dealt 13 times. The paced rebuild took 78 s instead of 33 (busy). The
  scheduler's tests had a dense index and passed. Ranges now come from pages of entries.
- **A failed job can simply be retried.** With a processing node killed every second, no paced job of 10 s ever ended: 0 of 14 MB
  after 5 minutes on 150 servers. Each retry now gets 3 times more CPU budget, and the same run took 7 s.
- **A helper that lacks a share should fail the batch.** Under steady deletions one of 800 segments is always gone by the time of
  `Prepare`. The job now drops those segments and retries at once.
