# A cold range cost each server two or three requests to its disk

**Found by** a tester (a model), on capped disks: 60 ranges per second took 110 operations per second of each.

**Cause.** A read with `RWF_NOWAIT` that misses the page cache starts to read its pages. The readahead of 32 KiB was then a second request. A hard disk continues without a seek, so
the disk model did not show it, but a cap counts it. The first range of an extent since the server's start also read the key block.

**Fix.** After a miss, short reads of extents submit the rows and their readahead first, and probe afterwards. A probe that misses all the same gets no readahead.
The server reads the key block of each new extent within 2 s, and at its start those of the stored ones, as background work. It verifies them as a client's read does.

Requests to a loop device with ext4, with merged ones, for 48 ranges of 150 KB in files of 64 MiB that a gateway had stored in parts of 8 MiB:

| | The first range of a file | Later ones |
|---|---|---|
| Before | 3 | 1.6 |
| Now | 1 | 1 |

**Cost.** A start costs a seek per extent, which is half an hour of idle time for a full disk (computed). All key blocks are in memory, up to 15 MB. Clients no longer find a damaged
key block that is cached; repair and the scrub do.

**What remains.** An inode or an index entry that has left the cache costs a further read.

**Tests.** `TestColdRegionIsOneRequest`, `TestKeyBlocksAreCachedBeforeTheFirstRead`.
