# The share store

## Problem

A write makes 75 servers each store one share and fsync. A 4 KB file gives shares of 152 bytes and a 50 MB file shares of
1.2 MB, on one code path. An idle server has 25 MB of memory, and a deleted share must leave the disk within a stated time.

## Options

`go test ./internal/share/store -run '^$' -bench Alternatives -benchtime 1x` at commit 0d2f5db, three runs on an idle 8-vCPU AMD EPYC virtual
machine with ext4, in durable shares per second. Only the first row also verifies fingerprints.

| Design | 152 B, 1 writer | 152 B, 64 writers | 1.2 MB, 8 writers |
|---|---|---|---|
| Log with group commit, and a file for each large share (chosen) | 5,621 to 5,942 | 106,915 to 125,594 | 635 to 696 |
| Pebble with default options, synced writes | 3,396 to 4,638 | 77,767 to 96,097 | 113 to 130 |
| One file per share: temporary file, fsync, rename, directory fsync | 417 to 1,448 | 1,418 to 1,901 | 551 to 645 |

Pebble is within a third on small shares, and 5 times slower on large ones, which it writes to its log, flushes and compacts.
Files alone are 70 times slower on concurrent small shares. Pebble for small shares and files for large ones would have been
less code. It lost on deletion: a deleted value stays in its log and tables until a compaction that cannot be given a deadline
cheaply, whereas a record can be overwritten in place. The design was chosen on that argument and on the fsync figures of the
rooflines; the comparison above was made afterwards and agrees with it.

## Decisions

- **A large share also has a log record.** The alternative was a header in each file. A start would then read one header per
  share, and there would be two load paths. The record costs one more fsync, shared with other writes, and replaces the rename.
- **No tombstones.** Zeroing the record deletes it, and the scan that passes a torn write also passes zeros.
- **The record checksum omits the share and has a salt.** Fingerprints cover the share. Without the salt, a lab could put the image
  of a record for another bucket inside its own share, and a scan that resynchronizes after bit rot would index it.
- **The log is extended with zeros ahead of small batches**, so that most fdatasync calls change no file size. Its gain alone was
  not measured.
- **The format version and the disk ID are in a file name.** A flipped bit in a metadata file would otherwise stop the server.

## Cost

The index is in memory, so a server's memory and start time grow with its share count. Many small S3 parts make that worse than
whole files do. [share-index.md](share-index.md) has the index on disk that replaced it and the summaries.

## Shares of S3 parts

The gateway had been tuned on single streams. With the AWS CLI's parts of 8 MiB it wrote to disk at 0.66 times MinIO's rate, and with
rclone's at 0.77: the only operations that we found to be slower than MinIO. A share of 200 KB arrived in five ranges, so it got
a file, and with it three fsyncs.

| Option | Verdict |
|---|---|
| Files created ahead, so that no write waits for the directory | Not built. It leaves two fsyncs and an inode per share |
| Shared data files, with the records in the log | Not built. It leaves two fsyncs, and needs a second kind of compaction |
| Ranges collected in memory, and the share in its record | Kept. One fsync, shared with other writes |

| Change, alone | Measure | Before | After |
|---|---|---|---|
| Shares of several ranges in the log | disk, MB/s, 8 MiB parts; 5 MiB (median of 3, not alternated) | 377; 218 | 608; 405 |
| The limit raised from 256 KiB to 2 MiB | disk, MB/s, 4 parts at a time of 16; 32; 50 MiB (the same) | 448; 560; 588 | 721; 672; 812 |
| Long shares written from their receive buffers | tmpfs, MB/s, 8 clients with 50 MB files, three alternating runs | 2,955; 3,108; 3,059 | 3,127; 3,792; 3,574 |
| All of it (2ce2230 against f1bbe54), three alternating runs on a second machine | disk, MB/s, 8 MiB parts | 424; 399; 412 | 582; 603; 664 |
| | 5 MiB parts. In the slow runs MinIO fell by half too | 139; 129; 278 | 428; 423; 184 |

75 `dd` processes with synced appends of 200 KiB reached 920 and 1,050 MB/s on that disk, and 760 with 124 KiB. Coset now stores about
1,100 and 740 MB/s there, so the disk is the limit. tmpfs rates for parts did not change.

The log had been rejected for such shares because of two costs, which needed answers.

- **A start read once per record.** Closed logs now get a summary, which cut 20,112 reads to 112. Keeping it current at each deletion
  would need an order between two files. As a cache that is removed before its log changes, it needs none.
- **Deletion wrote as many zeros as it deleted**, and the space came back only with a compaction. Long records now become holes.

Two mistakes of the first version were found by the [independent check](../reviews/promise-check.md). A summary is built from the index, so after a failed
write or compaction it hid a copy that the scan would have erased; such a log now gets none. And an empty range crashed the server.

What did not help, each in two runs on tmpfs: one or two batches per part in place of five, for writes and for reads, saved up to a fifth of the CPU
time for one part at a time and changed the rates by -20% to +15%. Skipping the gateway's slow start for closed ranges changed nothing.
