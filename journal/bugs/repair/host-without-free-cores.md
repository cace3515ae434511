# Repair almost stopped on a host without free cores

**Found by** a benchmark at a load average of 1,400: 1.0 MB/s against 8.3. The causes come from the link model and from reading.

**Symptom.** In the model, each message waits for a core after the windows have measured their bases. With a median wait of 100 ms, nine of ten runs used under 1% of a link for 5 minutes, also when their jobs were urgent.

**Causes.**

1. Only a drain raises the base. It lasted 120 ms, and the smallest window starts one probe in several hundred milliseconds. So the base needed about 100 drains to follow the delay, and the window stayed at its minimum.
2. A server on a shared host got 4 ms of CPU time per round trip to its arbiter.

**Fix.** While the delay is twice the base and a drain has had few samples, drains last five times that delay, and the base comes from 12 samples in place of 36. A request for CPU time covers the last round trip to the arbiter.
The base now also follows the standing queue of a client's transfer sooner, so a link's target no longer counts a queue that exceeds the round trip. Otherwise repair took 11% of such a link.

| Utilization over 5 minutes, 5 seeds, at a median wait of 100 ms | Before | After |
|---|---|---|
| A link; with urgent jobs | 0.00; 0.00 to 0.25 | 0.13 to 0.49; 0.64 to 0.72 |
| A machine; with urgent jobs | 0.02 to 0.03; 0.02 to 0.03 | 0.49 to 0.60; 0.68 to 0.82 |

Letting a window at its minimum take the whole delay as its base at once gained little, and raised the read p99 of four zones on 100 Mbit/s to 1.6 times. It was dropped.

**Cost.** Once cores are free again, the base stays too high for up to 90 s.

**What remains.** The windows take 1 to 2.5 minutes to open again. No run of real processes confirms the fix: 640 busy loops on 32 vCPUs did not reproduce the stall. With them, 75 servers behind 300 Mbit/s
rebuilt 6.0, 6.6 and 7.2 MB/s before, and 6.7, 7.2 and 7.2 after, in alternating runs of 80 s.

**Tests.** `TestWindowsOpenAgainOnHostsWithoutFreeCores`, `TestBaseFallsWhenCoresAreFreeAgain`, `TestSlowRequestsToTheArbiterDoNotLimitTheCPUTime`.
