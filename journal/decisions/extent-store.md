# Extents on a share server

This entry covers the servers' side of [extents](new-formats.md#extents), and store format 4. [The disk's queue](disk-queue.md) has its own.

## Problem

A part of 8 MiB was a share of 203 KB with a record and a sync of its own: 208 write seeks and 178 read seeks per server and GB on modelled disks. The targets were 40 and 25.
The files of `make bench-disks` have 250 MB on average, so each seek per file is 4 per GB.

## Where the store departs from the design

| Design | Built | Why |
|---|---|---|
| The key block is in the log record | It is the last 40 bytes of the file's header | A lost log would take the keys of up to 21,000 extents, whose files could then not be indexed again. Repair reads the block with row 0, at no seek. The first renewal of an extent will cost 3 seeks, and a region query's second seek is avoided by a cache of 15 MB |
| A record at creation and one at closing; the first is then zeroed | One record, written for up to 32 closed extents together | The three writes cost 6 seeks per file, or 24 per GB (computed). The file identifies itself anyway. No record has an "open" flag, and the index needs no table of open extents |
| A start reads the last 16 MiB | 4 MiB. The server syncs by itself at that distance | After the loss of a log, every extent in it needs that read. It costs a stream at most 6 syncs per GB |
| Preallocation | None | See below |

The label of a file with only its writer's rows says so, and such a file comes back as verified. Repair therefore syncs a label with the verified length before it adds a row.
A file is created under its final name: a rename after the first sync costs another flush and another checkpoint of the journal. A power loss can then leave a file without a label, and
that would start a scan of all logs. So a file whose first page is blank is removed at once; it has no key block in any format.

Records, labels and index entries carry the rows' generation and a lock as optional attributes. Entries are per segment ID; [renewal](renewal.md) keeps everything else beside them.

## What was tried

| Step | Outcome |
|---|---|
| Group commit alone | Rejected on paper. A sync takes 15 ms and a part arrives every 27 ms or more, so nothing would be combined. The writer says which append needs a sync |
| A range waits for the one before it | **A deadlock.** Waiting requests held the connection's request memory, the missing range was refused as `Overloaded`, and the share closed after 30 s. 32 small concurrent parts showed it. Ranges are now taken in any order |
| Each range is written at once, by a goroutine of its own | 118 and 120 write seeks. About 25 were reads of partial pages in holes, which the model charges and a file system does not |
| Ranges stay in memory until the sync, and are taken on the read loop | 93 and 99 |
| `fallocate` in steps of 8 MB | On ext4, 4 files of 24 MB that grew in turn by synced appends of 1.3 MB had 1, 1, 5 and 1 extents without it, and 1, 1, 3 and 1 with it (one run). It does not spare the journal's commit, because the size still changes, and it would leave space to free. Not built |
| Zeros ahead of the rows, as in the logs | They would spare that commit, but writing 24 MB more per GB takes as long as 18 seeks (computed). Not built |
| Readahead for reads of 32 KiB or more, tracked per descriptor | 33 to 54 read seeks. A transfer starts with about 5 concurrent reads, many of 6 KB, and each opened the file and missed alone |
| Reads count before the file is open, and small ones count if they continue another | 32, of which about 12 are reads of shares |

## Results

`make bench-disks FLAGS=-scenarios=main`, single runs with 12 to 16 files on 32 cores at a load average of 100 to 700:

| Per server and GB | 790e806 | Now | Target | Bound |
|---|---|---|---|---|
| Write seeks | 208 | 69; 93 to 100 with two syncs per round of parts | 40 | 18 |
| Read seeks | 178 | 32 and 40 | 25 | 12 |

The probe adds a seek per second, so a slower run counts more: 5 to 10 per GB in these. The reads had 10 and 11 flushes per GB, all from the probe and the voters, which is about 21 of their seeks.

A cached read of a small share took 1,161 ns before and 1,148 ns after (medians of 5 alternating runs, range 869 to 1,513), so that path shows no change above the noise. A cold range of 4 KB to 1 MiB costs 62 seeks
in the cluster. The same run of 790e806 did not finish its writes on the busy machine, so the limit of 5% for region queries is unconfirmed.

## What remains

- **Both targets are missed on this benchmark.** One server without a voter makes, per GB written: 13 syncs of extents at 2 seeks each, [which is the least](extent-writer.md#when-to-sync) for 10 parts in flight; 5 seeks per file
  for the upload's metadata segment, the head and the new name; and 1 seek per second for the probe. That is about 50 for these files, and 35 for files of 1 GB (computed). The rest is the voters' logs, which are on 12 of these 75 servers
  and would be on 12 of 600. An upload without a metadata segment would save 2 seeks per file.
- The model charges no journal commit for a file that grows. On ext4 each sync of an extent has one, so a real disk makes about one more seek per sync.
- With a page cache of 16 MiB and many slow readers, windows are evicted before they are read, and the refill of a partly cached window counts as several seeks. The phase `mix` had 551 seeks per GB
  while the client's reads had collapsed for a reason of their own, with the disks 8% busy.
- A share that comes back from the quarantine as unverified has the verified length 0.
- The fault search covers appends, closing, records, erasure and quarantine. Extension and replacement have only the tests of a power loss and of an error at each operation.
