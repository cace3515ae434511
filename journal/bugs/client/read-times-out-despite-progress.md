# Gets failed when 32 processes started on a 10 Mbit/s link

**Found by** the author of the client's window (a model).

**Symptom.** `no progress for 30s: too few shares are available`, with dials that timed out. `headline -scenarios lab -link-rate 10 -link-queue 50ms -lab-duration 42s -lab-cases "32 processes"` showed it again in 2 of 9 rounds of 32 gets, at a load average of 150 to 460.

**Cause.** A fetch whose dials fail ends 15 s after its last share. The read then counted its timeout from its own start, not from that share. In the traced failure it had 51 shares, the last of them 15.5 s before the error.

**Fix.** A failed fetch counts as progress if it received a share that no earlier fetch of the batch had. A repeated share does not count, so a real outage still ends after the timeout. A longer life for the fetch was rejected: only its end makes the read look for a new placement.

**Cost.** A read that will fail takes up to one timeout after its last new share.

**Test.** `TestReadContinuesWhileNewSharesArrive`. With the fix, 21 rounds of the original case had no failure.
