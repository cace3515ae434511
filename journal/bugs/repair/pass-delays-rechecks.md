# Findings stayed for minutes after their cause had ended

**Found by** seed 11 of the fault campaign. That run kept no goroutines, so the causes below come from reading. Each gives its symptom in virtual time; which one acted there is not known.

**Symptom.** After `lie:group+2`, 6 findings stayed for over 3 minutes. Their two authors logged no further pass.

**Cause.** Only a finding's author can clear it, and one loop ran its merges, rechecks, unverified shares and passes.

| Step of the loop | Its bound |
|---|---|
| A chunk of a pass | 2,048 segments. A liar fails every batch, and the halving then takes two checks per segment, one after another. A segment that was deleted since the probe costs a check and 1 s |
| A span of unverified shares | All segments of a rebuilt group |
| The choice of a finding | None. The first due one in the order of IDs ran, and was due again one delay after its *start*. Once the rechecks outlasted that delay, the later findings and all passes starved. The delay is 8 s in the campaign, and at least 39 minutes by default |
| One job | 2 minutes of refusals for memory, or an hour while a participant reports a busy throttle; 8 failures per batch |
| Catalog requests, probes and updates | 5 s each |
| The progress store's file | That of the disk |

**Fix.** Merges and rechecks have their own goroutine, and the finding that has been due longest goes first.
A timeout for the chunk was rejected: under a low repair limit one segment can rightly take longer than any timeout, and would then never be checked.

**Cost.** One goroutine per server. A recheck shares the window and the rate limit with the pass, both in order of arrival, so it still waits for the jobs that were admitted before it.

**Tests.** `TestFindingIsRecheckedDuringALongPass` and `TestRechecksStarveNeitherLaterFindingsNorPasses`, which both failed before.
