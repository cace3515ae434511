# The cost of release 0.6.0

Against 0.5.0 (d35bf9cf), the main job's medians on tmpfs changed by at most 4.1%. On modelled hard disks, the largest server needs 3.2 times the memory, and cold ranges need 20% more seeks.

## Method

Each benchmark ran on a fresh virtual machine with 32 AMD EPYC vCPUs and no other work, on a shared host. The releases alternated, 0.5.0 first, each with its own copy of the benchmark.
Cells list the runs in order, and a ratio is the median of 0.6.0 divided by that of 0.5.0. No run failed or was left out. The runs measure all changes together, so the causes below are untested guesses.

## The main job on tmpfs

`TMPDIR=/dev/shm test/benchmark/main-job.sh bin/coset`, with 0.6.0 at f1269a2a. The warm-up runs are in parentheses, and are not in the medians.

| Work | 0.5.0 | 0.6.0 | Ratio |
|---|---|---|---|
| Large reads, MB/s | (3,780) 3,612; 4,029; 4,026 | (3,255) 3,856; 4,068; 4,052 | 1.01 |
| Large writes, MB/s | (1,077) 2,032; 2,291; 2,261 | (1,324) 1,842; 2,200; 2,342 | 0.97 |
| Mix, MB/s | (2,844) 3,300; 3,919; 3,767 | (3,371) 3,855; 3,878; 3,899 | 1.03 |
| Rebuilding a group plus 2, s | (9.7) 9.7; 8.2; 8.9 | (9.3) 9.2; 8.9; 9.8 | 1.04 |
| 4 KB, reads/s | (10,246) 9,896; 11,704; 11,108 | (9,978) 11,006; 11,021; 10,506 | 0.99 |
| 4 KB, writes/s | (4,024) 4,157; 4,273; 4,192 | (4,092) 4,339; 4,363; 4,361 | 1.04 |
| The vCPUs' wait for their host, s | (22) 23; 2; 8 | (57) 1; 3; 3 | |

Only the ranges of the small writes do not overlap.

## Modelled hard disks

`make bench-disks FLAGS="-files 10 -scenarios main,idle-server"`, with 0.6.0 at 590bb00b, and no warm-up run.

| Work | 0.5.0 | 0.6.0 | Ratio |
|---|---|---|---|
| Storing 2.6 GB, one file at a time, s | 11.2; 9.4; 9.2 | 9.7; 9.4; 9.6 | 1.01 |
| Reading them, s | 4.5; 4.1; 4.1 | 4.2; 4.1; 4.0 | 1.00 |
| Write seeks per server and GB | 61.9; 60.7; 60.6 | 60.6; 60.8; 61.1 | 1.00 |
| Read seeks per server and GB | 21.2; 19.7; 20.7 | 23.0; 22.4; 23.4 | 1.11 |
| Writes, gateways' CPU-seconds per GB | 13.0; 9.5; 9.5 | 10.0; 10.0; 10.0 | 1.05 |
| Writes, servers' CPU-seconds per GB | 22.1; 9.4; 9.2 | 10.1; 10.1; 10.2 | 1.07 |
| Reads, gateways' CPU-seconds per GB | 8.1; 6.0; 6.3 | 6.5; 6.3; 6.5 | 1.04 |
| Reads, servers' CPU-seconds per GB | 7.7; 6.4; 6.4 | 6.8; 6.5; 6.7 | 1.05 |
| Mix: reads, MB/s | 1,033; 1,046; 1,044 | 1,002; 1,008; 1,012 | 0.97 |
| Their p50, ms | 451; 442; 460 | 526; 444; 441 | 0.98 |
| Their p99, of about 90 reads, ms | 1,888; 1,648; 1,851 | 4,602; 2,219; 1,561 | 1.20 |
| Mix: seeks per server and GB | 67; 58; 65 | 108; 76; 57 | 1.17 |
| Cold ranges per second | 85; 87; 83 | 72; 74; 75 | 0.87 |
| Their seeks per server and GB | 3,012; 2,952; 3,030 | 3,649; 3,621; 3,592 | 1.20 |
| Their p99, ms | 59; 64; 59 | 54; 55; 55 | 0.93 |
| A server's rebuild of 63 MB, s | 2.04; 1.74; 1.72 | 2.04; 2.03; 2.08 | 1.17 |
| The period of its jobs, s | 0.98; 0.94; 0.97 | 1.01; 0.95; 1.01 | 1.04 |
| Its CPU-seconds per GB | 323; 307; 319 | 330; 320; 334 | 1.03 |
| Its verification's CPU-seconds per GB | 183; 135; 146 | 164; 182; 174 | 1.19 |
| The largest server's peak resident memory, MB | 144; 139; 138 | 443; 396; 453 | 3.2 |
| The vCPUs' wait for their host, s | 28; 79; 16 | 60; 2; 46 | |

- **Memory** is the peak from a server's start to the end of the rebuild. The likely cause is 4e0ee759: repair's window grows with its use, in place of the smaller window of clusters on one host. Longer rebuilds were not measured.
- **Cold ranges** are offered 30% of the disks' time, so more seeks give a lower rate. Their p99 is at that lower rate, and is no gain. The candidates are f51f2b57, which joins a cold read with its readahead, and 3690dbbe, which preloads key blocks.
- **The short rebuild** takes 0.3 s longer in the median, which is about one poll of the status. Its jobs take only 0.04 s longer, so a window that starts small costs little here. The ranges of both figures overlap.
- The earlier table's 2.9 s for storing 2.6 GB is probably the concurrent write before the rebuild. That time was not recorded here.

## Availability

These costs are from "Changed" in [the changelog](../../CHANGELOG.md), and were not measured here.

| Condition | Cost |
|---|---|
| Voters are being replaced | Puts wait without a time limit: about 3 s for a small catalog, and 2 minutes for 20 million files. [After the loss of a zone](../decisions/full-size.md) it is longer |
| Two servers of a group are lost | A running large put or copy is written again. A completion, a repeated write-once PUT and an unchanged file of `sync` wait for repair, and then get 503 or exit code 4 |
| A group is lost at the commit | The version is rewritten. Without the `read` grant, a completion or a long pipe waits for repair, and can end with an unknown outcome |
| Many unfinished puts | Those above 8 MiB count for the limit on uploads, and a lab's are limited to twice its quota |
| A bucket has locks | Deletes and overwrites wait for two thirds of the servers that keep the locks. An unreadable version cannot be locked |
| A copy was encoded again | The purge of its source exits with 1 until the copy is purged |
| The catalog was restored | Buckets stay blocked unless 54 servers answer. Until `release-lost-shares`, deleting an older file frees no space, and no purge in its bucket is confirmed |
| Retired disks and servers that are down can decode a file | `renew-shares` fails |
| Standbys are running | `renew-shares`, `drain`, `restart` and the end of an upgrade wait for them. In a rotation of the CA, `apply-config` waits for the spares |
| A bucket has over 1,000 uploads or grants | It is deleted in steps, and a client of 0.5.0 must repeat the command |
| Over about 12,000 watches | Changes arrive up to 15 s later |
| 30,000 changes of the key at which a listing of versions paused | The listing is refused |
