# Waiting requests took a gateway beyond its memory limit

**Found by** the stress tester (a model). 16,000 PUTs with 16,000 bytes of metadata waited for admission, and the gateway had 683 MB resident with a limit of 512 MB.

**Cause.** Any number of requests could wait. Their headers, goroutines and connection buffers were in no budget.

**Fix.** Each waiting request is charged 24 KiB plus its header. Waiting reads and waiting writes may each use a sixth of the limit. Beyond that a new request gets
`503 SlowDown` at once, and its connection is closed. A request that was admitted before is exempt. The same load peaks at 407 MB.
Below 512 MB the connection limit shrinks in proportion. At 64 MB, 5,000 waiting PUTs peak at 62 MB, and at 71 MB without that.

**Cost.** A new refusal, beyond about 3,300 waiting reads or writes at 512 MB, or 400 at 64 MB. At 64 MB, connections beyond 2,048 are reset.

**Tests.** `TestMemoryOfWaitingRequestsIsBounded`, `TestConnectionLimitFollowsMemoryLimit`.
