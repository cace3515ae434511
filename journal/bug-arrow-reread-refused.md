# Arrow could not read a directory again after an overwrite

**Found by** the second client tester (a model).

**How it showed.** After `coset put -r` over a Parquet directory, the process that had read it got 412 in 20 of 20 attempts.

**Cause.** Arrow skips the first 4 bytes, so no read was complete. Its next listing used another pooled connection, and counted as another process.

**Fix.** Reads that share a connection and cover the file but for 1%, at most 64 KiB, are a full scan. It ends when Arrow opens the key and starts at the header or footer, as do reads of only the footer.
Other partial reads still block the other connections: a selection of columns, and sometimes the inspection of a CSV file of several MiB (3 of 12 runs).
Their requests equal those of another process in the middle of a read, which must not get the new bytes.

**Cost.** A second Arrow process that has read only the footer loses its protection when the first has scanned the file and reads it again.

**Test.** `TestGateway/arrow-reopening`, and for the open case `TestKnownBugPartialReadBlocksOtherConnections`.
