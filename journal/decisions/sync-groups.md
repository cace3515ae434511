# Keeping an upload's parts in one group per sync

## Problem

[Extents](extent-writer.md#when-to-sync) should cost a server one sync for each round of 10 parts. `make bench-disks` counted 60 seeks per GB, against a target of 40, and the excess was put down
to small files and the voters. Two uploads through one gateway in virtual time then showed 90 to 185.

An extent synced as soon as no piece was about to arrive. An S3 client starts a part when another one ends, but not at the same instant, and a gateway short of memory admits them a few at a time. Each gap
split the parts into two groups, and nothing joined groups again. The earlier benchmarks started all successors at once, from one upload, and so hid most of it.

## Limit

A client with 10 parts of 8 MiB in flight needs 12 acknowledgements per GB. Each is a write and a flush, so 24 seeks. A file adds 5, and the disk's probe 1 per second.
That is 37 per GB for files of 500 MB at 330 MB/s. The issue's bound of 18 would need 20 parts in flight.

## Options

`go run ./test/benchmark/virtual -run TestTransfer`, with `-transfers 1` and `2`: files of 500 MB, a warm client with a gateway's default memory, 10 Gbit/s, and 20 ms between zones.
Cells are seeks per GB on a server without a voter, and MB/s. Each pair is one run. The third column adds 0 to 30 ms before each part, in which an S3 client would read and hash it.

| A sync also waits | One upload | Two uploads | One, with client delays |
|---|---|---|---|
| For nothing else, as before | 100, 360; 112, 364 | 185, 507; 126, 476 | 236, 353 |
| Until the previous sync is answered | | 62, 461 | |
| A: until the previous sync is committed | 58, 328; 54, 326 | 46, 448 | |
| B: up to 50 ms after a commit, for as many new parts as it has ended | 42, 329 | 71, 519 | |
| A, and a fixed 5 ms after each commit | 46, 324 | 39, 426 | |
| A and B | 46, 323 | 45, 514 | 46, 315 |
| **A and B, with B at most as long as the last sync and commit** | 36, 330 | 46, 503 | 46, 316 |

A alone leaves two groups that take turns. B alone keeps a group together, but does not join the groups that a shortage of memory makes. The fixed delay would slow a client that sends one part at a
time, which B does not: its one successor has arrived. The last bound is for fast disks and short round trips, where a wait of 50 ms would cost more than the sync that it saves.

## Cost

One upload on a link of 10 Gbit/s is 11% slower, because one group's transfer no longer overlaps another's sync. With two uploads the other one fills that time. At 1 Gbit/s, two uploads ran at 64 MB/s before and after,
with 100 and 65 seeks per GB. A part that arrives during a commit waits for it, and the last parts of a file wait up to 50 ms for successors that never come.

The disks are shared by all labs, and one upload with client delays kept its 75 disks 60% busy before and 13% after. So the seeks decided.

## On real processes

`make bench-disks FLAGS='-files 10 -scenarios main'` at 19bc9a52 still counts 60 to 62 write seeks per GB in three runs, against 195 to 202 for 790e806, alternated. So this change gains nothing in that benchmark, whose files are
written one at a time. Its gain is shown only in virtual time.
