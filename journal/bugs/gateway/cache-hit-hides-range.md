# The download guard missed bytes that came from the cache

**Found by** the gateway's developer (a model).

**How it showed.** A test read the same range twice, and the second read counted as one without bytes.

**Cause.** A cache hit advanced the response's range before the guard recorded it. An unfinished read could thus end at the next HEAD, and a complete one stay unfinished.

**Fix.** The guard records the requested range.

**Cost.** None.

**Test.** `TestGateway/pooled-connections`.
