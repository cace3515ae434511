# A read timed out although a needed server had been reachable for 5 s

**Found by** CI, in an intermittent failure of `TestReadContinuesWhileNewSharesArrive`. It failed in 4 of 36 repetitions.

**Symptom.** `no progress for 30s: too few shares are available`, on a link on which dials time out. In another run, a read that could not succeed ended after 46 s, not about 30.

**Cause.** A fetch repeated its failed requests only when the outstanding ones were overdue. After a share whose dial had taken 7 s, that was 7 s later, and nobody dialed the server meanwhile.
The dials also ended at different times, so some were always outstanding, and the fetch lived for a whole timeout after a share that had arrived again.

**Fix.** A fetch that has requested every share repeats failed requests after 250 ms, as it already did when none was outstanding. On a fast link it repeats none after the read's deadline.

**Cost.** More dials on an overloaded link, at most one at a time for each server.

**Test.** `TestReadContinuesWhileNewSharesArrive` now also bounds the interval between two dials of a server. Without the fix it fails in 4 of 4 runs.
