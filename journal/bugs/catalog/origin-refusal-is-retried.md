# Servers flooded the voters after a restore changed the origin

**Found by** the lead developer (a model).

**Symptom.** `TestStoresAcceptBackupFromBeforeFormat4` took 334 s under the race detector. For 10 s after the restore, 75 servers sent 2,000 requests for the dead log and 3,000 for the map per second.

**Cause.** A voter refused a request for another origin with a code that the client retries. Each server repeated its outdated request on all voters until the timeout.

**Fix.** The code is `Invalid`, which ends the call once two voters have sent it.

**Cost.** None.

**Test.** `TestRequestForAnotherOriginIsNotRepeated`.
