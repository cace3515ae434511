# A burst of downloads exceeded the gateway's memory limit

**Found by** the third client tester (a model).

**Symptom.** 1,500 concurrent TLS downloads of 200 kB took a gateway with a limit of 64 MB to 190 MB.

**Cause.** A heap profile showed 71 MB of prefetched bytes. A download that found its first block cached after its prefetch needed a smaller reservation, and waited in the queue again with its buffers.

**Fix.** A reservation shrinks without waiting, and its size does not depend on the cache.

**Cost.** None.

**Test.** `TestSmallerReservationDoesNotWaitAgain`.

**Still open.** One run each, with a limit of 64 MB. The pages of the executable, which the kernel can reclaim, are 37 MB of each peak. The limit leaves a fifth for them, which is too little below 190 MB.

| TLS downloads | Peak resident size | Without the executable |
|---|---|---|
| 1 of 200 kB | 52 MB | 15 MB |
| 1,500 of 200 kB at once, of which 1,044 got 503 | 93 MB | 56 MB |
| 120 of 6 MB at once | 100 MB | 62 MB |
| 1,500 of 200 kB, started 8 at a time, whose clients stop reading | 210 MB | 173 MB |

The fifth client tester (a model) once saw a peak of 105 MB without TLS, with 200 aborted and stalled ranges.

A stalled download releases its reservation, but keeps its stacks, its TLS buffers and the block that it is writing, about 105 kB. Below 1 MiB, only the limit on connections counts it, as 31 kB.

Two fixes were considered, and neither was built. A quarter of the connections would reset those of a burst that now wait or get 503. A 503 for each new download while many are stalled would let
idle responses block all reads, and htslib never retries. Neither accounts for the executable.

[A later fix](../../decisions/transfer-limits.md#the-gateways-memory) resets the longest stall. `TestStalledTLSDownloadsKeepMemoryLimit` measures the live heap and stacks of 2,000 stalled downloads that share one block.
