# A gateway that may not read the destination completed a copy of two versions

**Found by** reading. It was a stated cost of [the earlier fix](multipart-copy-joins-versions.md).

**Symptom.** The source was overwritten during a multipart copy, and the completion stored parts of both versions. That needed a second session or a bucket with unpinned ranges.

**Cause.** Such a gateway knows the source only of the parts in its cache. It took every other part, from another gateway or beyond the last 20,000, for an uploaded one.

**Fix.** It refuses the completion if it cannot read some part's metadata, and a known part was copied without naming its source's version.

**Cost.** Without the read grant, such a copy must go through one gateway and end within its next 20,000 parts, or send `x-amz-copy-source-if-match`.

**Remains.** A gateway that has seen none of the copied parts cannot tell them from uploaded ones.

**Test.** `TestGateway/write-only-copy`
