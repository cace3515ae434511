# A rebuild's bursts doubled the read p99 on a host with many servers

**Found by** the headline benchmark.

**Symptom.** With 600 servers on one host, the read p99 during the rebuild of a group plus 2 was 2.1 to 2.6 times the healthy one.

**Causes.** The targets' queries took all processors of the voters. Probes, Prepare and Check passed no throttle. An unused limit on CPU time admitted a burst. All cores ran the servers of one placement.

**Fix.** Those queries get a quarter of a voter's processors, on every layout. On a shared host, a coordinator pays for its calls in advance and spreads them, the limit starts from the rate that was granted, and the arbiter
serves jobs of about equal age in a random order. [The decision](../../decisions/shared-host-load.md) has each change's figures.

**Cost.** On a shared host with clients, repair needs up to 2 s to reach the idle cores. Each probe, Prepare and Check takes up to 60 ms longer on 32 cores, and up to 200 ms on few.

**What remains.** The ratio is about 1.55 against a target of 1.3, and was 2.2 in one of six runs.

**Tests.** `TestSegmentQueriesOfServersLeaveProcessorsForLookups`, `TestCallsPayForTheirReceiversInAdvance`, `TestRepairTakesTheIdleCoresOfASharedHost`. Only the benchmark covers the random order.
