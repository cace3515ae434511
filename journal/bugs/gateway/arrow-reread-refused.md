# Arrow could not read a directory again after an overwrite

**Found by** the second client tester (a model).

**How it showed.** After `coset put -r` over a Parquet directory, the process that had read it got 412 in 20 of 20 attempts.

**Cause.** Arrow skips the first 4 bytes, so no read was complete. Its next listing used another pooled connection, and counted as another process.

**Fix.** Reads that share a connection and cover the file but for 1%, at most 64 KiB, are a full scan. It ends when Arrow opens the key and starts at the header or footer, as do reads of only the footer.
That left other partial reads refused, such as a selection of columns. For an Arrow process on its own machine, the gateway therefore asks the kernel which process owns each connection.
Its connections count as one, and other processes as other clients. The owner must have loaded Arrow's library, because a proxy would merge several processes.
A tester (a model) then found two refusals. So a worker may rely on the size that another process has listed, closed connections still end a read, and a file that fits in its footer can be read again.

**Cost.** One search of `/proc` per connection of Arrow. Without identification, a second Arrow process
that has read only the footer loses its protection when the first has scanned the file and reads it again.

**Still open.** A partial read blocks the other connections of a process on another machine, of another user, or on another system than Linux. Connection 1 reads half a file, the file is overwritten, and connection 2 sends a HEAD and
a range. Serving the new version is right if both are one process that has closed the file. But they may be two processes, of which the first continues on any connection of its pool, also a new one. The gateway cannot
attribute that range, so it can refuse it only by refusing the second process too.

**Tests.** `TestGateway/arrow-reopening`, `TestArrowWorkerUsesOpeningOfOtherProcess`, `TestReadOfArrowProcessEndsWithItsSockets`, `overwrite.sh` of `make interop`, and for the open case `TestKnownBugPartialReadBlocksOtherConnections`.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
