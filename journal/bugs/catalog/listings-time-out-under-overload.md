# Listings timed out for minutes on a saturated machine

**Found by** seeds 17 and 19 of the [fault campaign](../../reviews/fault-campaign.md#runs), with 150 servers on 4 cores. The test reads the status and lists each placement, one after another, within 10 s.

**How it was found.** Seed 19 ran again with all its processes on 6 cores of a busy machine, and each visit logged its times. Two visits timed out, with over 5 s in the status alone.
The leader's two threads were always runnable, and 32% of its CPU time went to the servers' `ClassifyShares`, which any voter can answer. It handed over every 4 to 10 s, although the pause should have doubled to 5 minutes.

**Causes.**

| Cause | Fix | Test |
|---|---|---|
| A query asked one more voter every 150 ms. One that took 1 s everywhere ran on 8 voters instead of 2, which made the next one slower | The hedge waits twice the lowest of the method's last 3 latencies, from 150 ms to 2 s | `TestQueryThatIsSlowOnEveryVoterRunsOnTwo` |
| The leader got its part of those queries, and every one of them waits for it | Queries ask it last | `TestQueriesAvoidTheLeader` |
| Two answers for a placement that is being written differ, and the third voter was asked only then. Each listing took two rounds | After such a query, the next asks three at once | `TestListingOfAChangingPlacementTakesOneRound` |
| Each voter kept the pause between handovers in memory. Those that restarted or joined had none, so the overload passed from one to the next | The voters' polls carry the pause | `TestRestartsDoNotEndTheBackoffOfHandovers` |

**Result.** One run each, beside other work that varied, so the figures show only a direction.

| First 10 minutes | Before | After |
|---|---|---|
| Handovers | 70 | 32 |
| Visits that timed out | 2 | 0 |
| Load average of the machine | 110 to 240 | 180 to 290 |

The second run lacked the third fix. It passed, but later, at a load average of about 340, 7 of its 51 visits timed out, at one time 4 in a row.
With all fixes, on the whole machine at load averages of 100 to 260, seeds 17 and 6 passed; 2 of 55 and 1 of 52 visits timed out.

**Rejected.** Doubling the hedge delay within a call would cost 4.6 s when five voters freeze. A mean latency would let one slow voter raise it.

**Left.** The original 3 minutes did not recur, so these causes are shown for timeouts of two visits only. A restart of all voters still ends the pause, and a leader whose disk or apply loop stalls for an election timeout ignores it.

A client now [limits its catalog requests](../../decisions/client-admission.md) by their latency, and the gateway refuses excess listings. That does not cover this case: the lister has one request, and other processes take the cores.
