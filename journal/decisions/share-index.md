# 31 million shares on a server

## Problem

The index was a map in memory, at 253 bytes per share, built from all logs at each start. 31 million shares would need 7.5 GB and
90 s. Every log stayed open, a sweep asked the catalog about every share, and a restart began the scrub again.

## Options

| Option | Verdict |
|---|---|
| A compact table in memory, about 24 bytes per share | Not built. 750 MB before the garbage collector's headroom, a checkpoint format of our own, and still linear. |
| Our own sorted runs on disk | Not built. It is an LSM tree. |
| Every entry in Pebble, written with its record | Not built. It puts a second log on the write path, and a database in each of 1,000 test servers. |
| The newest logs in memory, older ones in Pebble (chosen) | The write path gains one lookup. The logs stay the truth, so a damaged index is rebuilt. |

Erasure in place leaves no tombstone, so the index must not outlive a record: it would claim a share that is gone. A deletion commits
the removal of the entry together with the range to zero, and a start repeats those ranges.

Pebble ends the process on a failed write of its log, and retries a flush without end in `Open`. The index's file system therefore hides
the first such error and drops all later changes. Reads and erasures go on, and the server restarts once the disk works.

## Measurements

31 million shares of 152 bytes, on a 32-core virtual machine that other work kept at a load average of 65 to 135, with the index in the
page cache. One run each; [benchmarks.md](../../docs/benchmarks.md) has the command and the final figures.

| Change, alone | Before | After |
|---|---|---|
| A prefix seek with the last level's filters in place of `Get`: lookup of an absent share, two alternating runs at 27 million | 24 and 27 us | 8 and 9 us |
| The same: lookup of a stored share | 29 and 31 us | 32 and 35 us |
| Caches of 96 MiB and 262,144 entries in place of 128 MiB and twice as many, with batches of 1,024 in place of 65,536 in the benchmark: peak memory while writing | 1,147 MB | 661 MB |
| 16 logs erased at once: deletions per second, scattered over all logs, on a running server | about 330 | about 950 |

A benchmark binary with cgo reached 2.4 GB. We suspected the entry map, but the same code without cgo, as released, stayed at 1.1 GB.

The scattered deletions also showed that probes waited for them behind the collector's lock. Only a moved-away share needs that order.

Writes of 100,000 files of 4 KB, which is enough to create the index, before and after the whole change in three alternating runs: 1,379,
1,738 and 2,822 per second against 1,570, 1,830 and 2,628. Only the last pair had a quiet host, and it is 7% slower. It predates the prefix seek.
Without an index, 10,000 writes and 30,000 reads took the servers 164, 141 and 161 CPU-seconds before, and 146, 156 and 169 after, on a
loaded host.

## Still linear

A survey costs one lookup per share, 14 minutes of one core for 31 million, and a random read each if the index is not in the page cache.
A presence table in memory would remove that, but with 48 bits per share it would miss about two shares in each rebuild, and with 64 it
doubles the server's memory. A sweep reads the whole index, in 44 s.

## One read for a range

A small range needs the key block, its rows and the trailer. Device requests on ext4 for 4 KiB of an 8 MiB file, with an empty page cache:

| Version | Log closed | Log open |
|---|---|---|
| Three reads | 3, of 12 KiB in all | 3 |
| One read that covers them | 1, of 204 KiB | 2 or 3 |
| No cached attempt after a miss | 1 | 1 |

The middle row was a surprise: a read with `RWF_NOWAIT` that misses still starts the disk on its own range.

The cached path opened share files with `openat2`, which systemd's `RestrictSUIDSGID` refuses. It now uses only descriptors that an earlier
read has left open. Commit 0d2f5db has the removed mapping of tmpfs files, the writer of summaries, and the comparison of store designs.
