# The share store

## Problem

A write makes 75 servers each store one share and fsync. A 4 KB file gives shares of 152 bytes and a 50 MB file shares of
1.2 MB, on one code path. An idle server has 25 MB of memory, and a deleted share must leave the disk within a stated time.

## Options

`go test ./internal/store -run '^$' -bench Alternatives -benchtime 1x`, three runs on an idle 8-vCPU AMD EPYC virtual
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
whole files do.
