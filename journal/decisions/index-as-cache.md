# The share index as a cache

## Problem

The store trusted its Pebble index and erased on its evidence. Pebble opens without an error after a flipped bit in its MANIFEST or
write-ahead log, with part of its commits gone. The store then removed the share files that the index did not list, and left unlisted records
in the logs while it confirmed their purge. A scan of all logs at each start would be right, but reads most of a disk: hours for 6 TB.

## Options

| Option | Why not, or what it costs |
|---|---|
| A commit counter outside the index | Finds an old index, but not an old log. Every erasure on a full disk, where the index takes no commit, would force a full rebuild. |
| A version block in each log | One seek per log at start: about 47,000 logs on 6 TB, or 8 minutes on a hard disk (estimated). |
| **The modification time of each log, stored in the index** | Start already calls stat on each log. It finds an old index, an old log and a failed commit alike, and only the logs that differ are scanned. |

The stamp is deleted, with a sync, before a log is zeroed, and written again afterwards. That replaced the table of pending erasures, the pinned
entries of a failed seal, and the dropping of records for a missing log. Stamps cannot show commits that are lost in the middle, when a later
one survives in the write-ahead log. So each commit also deletes the previous commit's number and writes its own; a gap leaves a second number.

A share file had no identity without its record, so one bad sector of a log cost up to 40 large shares. It now ends in a copy of its header,
and has another name until it is complete. A quarantined share is the same kind of file, with all that a listing needs in its name. A flag in the
record would have needed several entries per ID in the index, and a new format. All additions are optional in format 3: the released store and this
one opened one directory in turn six times, with writes, erasures and compactions between, and lost nothing.

## What the search found

Of about 70,000 cases, these failed on the first version:

- Pebble's first MANIFEST record lacks the last sequence number. Cut after it, the database opens, reuses sequence numbers, and panics in a later
  compaction, in its own goroutine. The store now requires the second record.
- If the last directory listing of Pebble's Open fails, a goroutine that Open has started panics on a closed cache.
- An index of the previous release has no stamps, and may have lost its last commits. The logs that changed last are now scanned at the upgrade.
  An older index of that release can still claim erased shares until they are read or scrubbed; it destroys nothing.

Limiting that scan to 16 logs was a wrong guess: with shares of 152 bytes those hold a million records, and the first start took 77 s for
3 million shares. A group of logs is now limited to 65,536 records too, and that start takes about 12 s more than the next one.

## Cost

Opening 3 million shares with a full unsealed log, three alternating runs on a loaded machine: 1.4, 2.0 and 2.1 s before, and 2.4, 2.4 and
2.3 s after. Without an unsealed log both take 13 ms. A small write still costs one write and one fdatasync per batch. A large one adds a write
and a rename. An erasure adds an fsync for its tombstones, one for the stamps, and one of the directory if it removes files.

## Slow disks

Service time is busy time per operation, so 16 parallel reads at 200 ms each gave 15 ms, and an idle server of the same kind 200 ms. Peers now
count with the latency of their probe if that is higher. An exclusion that cost rank was allowed down to rank k + 2 of all zones, but
the write rule first removes a zone, so it always lowered k. It is gone. The simulation then found a group of blocked disks counted as up for
20 s, so a disk that is blocked for 10 s is excluded at any cost.
