# A burst of downloads exceeded the gateway's memory limit

**Found by** the third client tester (a model).

**Symptom.** 1,500 concurrent TLS downloads of 200 kB took a gateway with a limit of 64 MB to 190 MB.

**Cause.** A heap profile showed 71 MB of prefetched bytes. A download that found its first block cached after its prefetch needed a smaller reservation, and waited in the queue again with its buffers.

**Fix.** A reservation shrinks without waiting, and its size does not depend on the cache.

**Cost.** None.

**Test.** `TestSmallerReservationDoesNotWaitAgain`.

**Still open.** The same load now reaches 99 MB, and 120 downloads of 6 MB still reach 92 MB (one run each, on an overloaded machine). In the first, the rest is connections and their stacks, for which only the
limit on their number accounts. A limit on concurrent handshakes would let peers without credentials lock others out. The second was not profiled.
