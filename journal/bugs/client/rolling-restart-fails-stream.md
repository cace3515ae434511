# A rolling restart failed a slow stream

**Found by** a tester of the core (a model).

**How it showed.** `put -` of a pipe at 1 MB/s during `admin restart all` exited with 4 at the end of the stream: "the input stream cannot be read again".

**Cause.** A restart discards incomplete shares. The client learned of that only from a renewal, every 25 s, and could end the segment for reading back only between two batches.
By then the remaining shares lacked the rank.

**Fix.** A stream's attempt checks its connections every 250 ms, and renews the share of a server that has closed one. It drops a server that refuses the dial or has lost its ranges.
Once the write rule is lost, it ends the segment as soon as the pending `Read` returns.

**Cost.** The stream is read back and encoded again each time that the write rule is lost, which is several times in one rolling restart.

**What remained.** The put still failed if one `Read` blocked while five servers of each group restarted. [Extents](../../decisions/extent-writer.md) replaced this fix and the read-back:
a stream is committed piece by piece, and its uncommitted pieces move to a new extent.

**Tests.** `TestSlowStreamSurvivesARollingRestart`, `TestSilentStreamSurvivesARollingRestart`.
