# Figures that left the manual

[docs/benchmarks.md](../../docs/benchmarks.md) has the current figures and the methods. These are of earlier code, or remarks on single runs.

## Rebuilds on one machine, at dafce1d

That release had another throttle. No request failed in these runs.

### Limited links

Without a throttle, the p99 at 300 Mbit/s with a queue of 100 ms is 5.4 s.

| Mbit/s | Queue | TCP | Readers | Healthy p99 | Ratio | In the worst 20 s | Utilization | Rebuilt MB/s | Runs |
|---|---|---|---|---|---|---|---|---|---|
| 100 | 10 ms | CUBIC | 10% | 258 ms | 1.15 to 1.17 | 1.21 to 1.58 | 80 to 81% | 3.9 | 3 |
| 100 | 100 ms | CUBIC | 10% | 92 ms | 1.20 to 1.30 | 1.27 to 1.38 | 81 to 83% | 3.8 | 3 |
| 100 | 10 ms | BBR | 10% | 282 ms | 1.26 to 1.31 | 1.54 to 1.78 | 72 to 76% | 3.5 | 3 |
| 100 | 100 ms | BBR | 10% | 95 ms | 1.28 to 1.29 | 1.42 to 1.51 | 64 to 68% | 3.0 | 2 |
| 100 | 10 ms | CUBIC | 30% | 294 ms | 1.18 to 1.20 | 1.32 to 1.39 | 61 to 64% | 2.3 | 2 |
| 100 | 100 ms | CUBIC | 30% | 106 ms | 1.30 to 1.38 | 1.45 to 1.73 | 57 to 58% | 2.2 | 2 |
| 100 | 10 ms | BBR | 30% | 305 ms | 1.39 to 1.44 | 1.63 to 1.95 | 58 to 62% | 2.2 | 2 |
| 100 | 100 ms | BBR | 30% | 111 ms | 1.36 | 1.75 | 50% | 1.8 | 1 |
| 100 | 100 ms | CUBIC | 15%, then 30% | 106 ms | 1.16 to 1.27 | 1.22 to 1.43 | 69 to 70% | 3.0 | 2 |
| 100 | 100 ms | CUBIC | none | | | | 75 to 78% | 4.0 | 3 |
| 300 | 10 ms | CUBIC | 10% | 54 ms | 1.36 | 1.40 | 74% | 10.5 | 1 |
| 300 | 100 ms | CUBIC | 10% | 34 ms | 1.18 | 1.22 | 74% | 10.6 | 1 |
| 300 | 100 ms | BBR | 10% | 34 ms | 1.27 | 1.33 | 71% | 10.1 | 1 |
| 300 | 100 ms | CUBIC | 30% | 43 ms | 1.35 | 1.75 | 55% | 6.1 | 1 |
| 300 | 10 ms | BBR | 30% | 78 ms | 1.80 | 2.24 | 60% | 6.7 | 1 |
| 300 | 100 ms | CUBIC | none | | | | 78% | 12.6 | 1 |
| 1,000 | 100 ms | CUBIC | 10% | 13 ms | 1.28 | 1.31 | 77% | 36 | 1 |
| 1,000 | 100 ms | CUBIC | 30% | 15 ms | 1.40 | 1.53 | 66% | 23 | 1 |
| 1,000 | 100 ms | CUBIC | none | | | | 76% | 40 | 1 |

The machines have 8 vCPUs at 100 Mbit/s and 32 otherwise.

- **The loss itself is a part of the ratio.** A reader in the lost group's zone fetches 54 shares over its link instead of 40. With repair paused
  (`-scenarios unrepaired`) the ratio is 1.05 to 1.36 at 100 Mbit/s, and 1.07 at 1,000 Mbit/s.
- With a queue of 10 ms, a large read overflows it and waits for a retransmission even in a healthy cluster.
- At 100 Mbit/s and 10%, 20 s hold about 350 reads, so their p99 is close to their maximum.

### Shared cores

On loopback, repair and reads compete for the machine's 32 vCPUs, and repair stays at its floor. The first row is 3 runs, the others one each.

| Servers and load | Healthy p99 | Ratio | In the worst 20 s | Rebuild |
|---|---|---|---|---|
| 600; 50,000 files of 1 to 40 KB at 266 files/s, 87% reads, Zipf keys | 4.9 to 6.8 ms | 1.21 to 1.52 | 1.27 to 1.62 | 59 to 60 MB in 21 to 24 s, with 130 to 145 CPU-seconds |
| The same through gateways; the group returns empty after its moves have begun | 6.5 ms | 1.51 | 1.66 | A window of 80 s |
| 150; 400 ranges/s from files of 50 to 100 MB, through gateways | 7.2 ms | 1.45 | 1.52 | 927 MB in 34 s |

Most of the small files' cost is in TLS handshakes and messages, and depends on the number of placements, not on their bytes. A lower `repair_cpu_share`
trades rebuild time for latency.

## Rebuilds on separate machines

150 servers, one per machine. The first two rows' runs alternated.

| Commit | Read p99, healthy | During the rebuild | Ratio | Time | Runs |
|---|---|---|---|---|---|
| 0d2f5db | 160 to 170 ms | 186 to 197 ms | 1.16 | 40 to 49 s | 2 |
| cfe1a46 | 67 to 70 ms | 69 to 82 ms | 1.02 to 1.17 | 32 to 36 s | 3 |
| aca94ab, the current throttle | 69 ms | 71 ms | 1.03 | 32 s | 1 |

The run with 600 servers on 40 machines was at aca94ab. The throttle of dafce1d had a ratio of 1.31 in that layout.

## Whole segments of share format 1

One core of a shared AMD EPYC (Zen 5). Cells are medians of 15 to 21 runs, or of 5 for 64 MiB, which does not fit in the caches.

| Operation | 4 KiB | 1 MiB | 64 MiB |
|---|---|---|---|
| Encode, without drawing entropy | 11 us | 1.6 GB/s | 1.3 GB/s |
| Decode from the information set | 10 us | 2.1 GB/s | 2.1 GB/s |
| Decode from any 54 of that set and 3 local parities | 13 us | 2.1 GB/s | |
| Decode from any 54 of that set and 3 global parities | 22 us | 1.8 GB/s | |
| Decode without one zone | 16 us | 1.6 GB/s | 1.4 GB/s |
| Decode from a new random set | 47 us | 1.0 GB/s | |

On a loaded machine, the signed rows of format 2 doubled the time to decode 8 MiB (`BenchmarkSignedRows`).

`BenchmarkKernel` in `internal/coding/mrlrc`, on the code's own matrices and one row, in data bytes per second over 60 runs of 30 ms:

| `gfni` | Best, GB/s | Median, GB/s | Limit of the two GFNI ports at 3.5 GHz, GB/s |
|---|---|---|---|
| Encode | 3.9 | 2.9 | 4.9 |
| Decode | 9.6 | 7.5 | 12.6 |

## Remarks

- The figure of 266 CPU-seconds per GB for one server is from a rebuild of only 38 MB on a busy machine, and includes the idle servers' CPU time.
- The benchmark touches and frees memory before each large transfer, because a virtual machine's first use of a page made the same write take up to four times as long.

## The CLI and the library beside MinIO

These were measured on release 0.1.0 or 0.2.0, with [the manual's method](../../docs/benchmarks.md#coset-and-minio).

### Large files with the CLI and the library

Suites `large-disk` and `medium-tmpfs`. MinIO's figure is that of its best parallelism, for throughput and for CPU time separately. The CLI's file is on tmpfs, and its
time includes the start of the process.

| Work, MB/s | Coset | MinIO | Ratio | CPU-seconds per GB: Coset; MinIO |
|---|---|---|---|---|
| 1 GB, CLI, disk, write, without an MD5 | 1,121 (1,015 to 1,200) | 1,086 (913 to 1,215) | 1.0 | 12.7; 13.1 |
| The same, read | 1,617 (1,520 to 1,622) | 1,073 (1,022 to 1,120) | 1.5 | 7.6; 8.1 |
| The same, read with an empty page cache | 1,223 (1,174 to 1,223) | 1,098 (942 to 1,104) | 1.1 | 8.2; 8.5 |
| 50 MB, library, tmpfs, write | 2,036 (1,794 to 2,106) | 745 (727 to 751) | 2.7 | 11.2; 12.5 |
| The same, read | 2,813 (2,133 to 2,852) | 1,596 (1,549 to 1,675) | 1.8 | 7.1; 6.5 |
| 50 MB, 8 clients, tmpfs, write | 2,957 (2,906 to 3,066) | 1,551 (1,544 to 1,625) | 1.9 | 10.3; 13.7 |
| The same, read | 4,370 (3,979 to 4,678) | 3,716 (3,691 to 3,722) | 1.2 | 6.8; 6.1 |

- `coset put` also computes an MD5, which limits one file: 1 GB to a local cluster on tmpfs takes 2.16 s (2.14 to 2.22; three runs of `time coset put` on 32 AMD EPYC cores).
- Without it, the write of 1 GB is limited by the disk: it stores 1.79 times its size, and 8 direct streams took 2,042 MB/s (1,742 to 2,414). Eight clients are limited by CPU, at 30 of the 32 cores.
- Coset's servers read through the page cache and MinIO's do not, so only the row with an empty page cache compares their disk reads.

### Small files

Suites `small-disk` and `gateway-small-disk`, each with its own runs of MinIO. One client reads or durably overwrites 2,000 uniformly chosen keys, in a closed loop of 2 s.
Many independent clients cost more per operation, because their requests cannot share packets.

| Work | Library | MinIO | Ratio | Gateway | MinIO | Ratio |
|---|---|---|---|---|---|---|
| 4 KB, 256 concurrent, writes/s | 4,019 (3,888 to 4,364) | 61 (55 to 83) | 66 | 3,411 (3,308 to 3,502) | 73 (73 to 74) | 47 |
| The same, reads/s | 15,164 (14,341 to 15,813) | 2,795 (2,793 to 2,823) | 5.4 | 10,426 (9,595 to 11,682) | 2,833 (2,554 to 2,840) | 3.7 |
| 64 KB, 256 concurrent, writes/s | 3,844 (3,524 to 3,934) | 58 (41 to 62) | 67 | 3,518 (3,178 to 3,649) | 56 (38 to 70) | 63 |
| The same, reads/s | 8,594 (8,277 to 9,975) | 1,808 (1,651 to 1,857) | 4.8 | 7,119 (6,198 to 7,656) | 1,874 (1,640 to 1,934) | 3.8 |
| 4 KB, one at a time, median write, ms | 6.9 (6.9 to 7.2) | 13.8 (13.7 to 14.0) | 2.0 | 8.6 (8.3 to 8.7) | 15.1 (15.0 to 15.7) | 1.8 |
| The same, read, ms | 1.8 (1.7 to 2.0) | 4.1 (4.1 to 4.4) | 2.3 | 2.9 (2.7 to 2.9) | 4.5 (4.3 to 4.5) | 1.6 |

- MinIO is unusually slow at these concurrent overwrites. Another program measured 324 writes/s for it at 4 KB, which would make the ratios 12 and 11.
- With the library, a 4 KB read costs 1.8 ms of CPU time and a write 6.0 ms. `coset get` of 4 KB from a new process takes 40 ms (34 to 45 in 15 runs).

### Reads with servers down

Suite `degraded-tmpfs`, with the library.

| Work | A group plus 2 servers down | All servers up | Ratio |
|---|---|---|---|
| 50 MB, 8 clients, MB/s | 4,530 (4,087 to 4,803) | 5,331 (4,897 to 5,457) | 0.85 |
| 4 KB, 256 concurrent, reads/s | 13,909 (13,742 to 14,188) | 15,358 (15,121 to 15,365) | 0.91 |

## Reads during a rebuild, at 0.3.0 and 0.4.0

### On separate machines

| Layout | Healthy p99 | During the rebuild | Ratio | Rebuild | Runs |
|---|---|---|---|---|---|
| 150 servers, each on its own machine with 2 cores | 72 ms | 66 ms | 0.91 | 4.7 GB in 45 s | 1 |
| 600 servers on 40 machines with 4 cores; 300 Mbit/s between each pair of sites; ranges only | 60 ms | 71 ms | 1.19 | 75 s | 1, with a prototype of this throttle |

No read was refused or wrong. The times include about 10 s for detection and the grace period. In the first layout, the slowest range took 313 ms. In the second,
the [throttle's](../../docs/repair.md#throttle) limit on a shared host's CPU time sets the pace, and the links are mostly idle.

- **Load.** There are 5 sites with round trips of 20 ms, each with a client machine and an S3 gateway. Together they read 300 ranges of 4 KB to 1 MiB per
  second, a fifth of them open-ended, from files of 50 to 500 MB. They also transfer one whole file of 50 MB per second, 13% of them writes.
- **Noise.** The machines' speeds vary by a factor of 2 or more, and ratios that differ by less than 0.2 are within the noise. Their network is a user-space tunnel,
  whose CPU time limits these rebuilds.

## A lab's link, at 0.4.0

`make bench-lab` starts 75 server processes, and puts each case in a network namespace behind `tc tbf`, with an MTU of 1,500, a queue of 50 ms, CUBIC and no added delay.
Each figure is one run, on 32 vCPUs that other work kept saturated. A cell is the write, then the read: the file bytes times 1.8 or 1.3, in percent of the link's
rate, from the start of the processes to their exit. Packet headers alone leave 95.6%.

| Case | 10 Mbit/s, 69 MB | 100 Mbit/s, 104 MB |
|---|---|---|
| 1 process | 91; 93 | 88; 90 |
| 32 transfers of one process | 90; 93 | 89; 92 |
| 4 processes | 92; 93 | 90; 92 |

- The transfers of a case divide its bytes. None failed, every byte was compared, and no segment had a lower dimension.
- Each process makes 75 TLS handshakes, so 32 processes that move 0.9 MB each at 10 Mbit/s reach only 55; 67.
- At 200 Mbit/s with a queue of 100 ms, another process's ranges of up to 256 KiB have a p99 of 26 ms alone, 54 ms beside an upload and 69 ms beside a download.

## Round trips of a read, with a segment per part

Counted in virtual time, above TCP, by `go test ./test/reads -v -parts 10000`:

| Read | Round trips | Bytes on the lab's link |
|---|---|---|
| 4 KB of a file of 10 parts of 5 KB: first; later | 2; 1 | 27,035; 18,628 |
| The same with 10,000 parts | 2; 1 | 29,509; 18,653 |
| Open-ended ranges of one client, dropped in turn after 100 bytes; 400 KB; 1 MiB; 4 MiB | 1; 2; 2; 3 | 0.42; 1.0; 1.9; 8.9 MB |

## The gateway beside MinIO, at 0.4.0

Suites `gateway-parts-disk` and `gateway-stream-tmpfs`, with `--md5-size-limit 16MiB`. The parts are those of the AWS CLI (8 MiB) and of rclone (5 MiB).

| Work, MB/s | Coset | MinIO | Ratio | CPU-seconds per GB: Coset; MinIO |
|---|---|---|---|---|
| 1 GB in parts of 8 MiB, 10 at a time, disk, write | 707 (681 to 746) | 546 (524 to 710) | 1.3 | 19.7; 28.1 |
| The same, read | 2,131 (2,081 to 2,162) | 1,876 (1,843 to 1,940) | 1.1 | 11.3; 10.7 |
| 1 GB in parts of 5 MiB, 4 at a time, disk, write | 451 (449 to 476) | 328 (310 to 365) | 1.4 | 27.5; 36.5 |
| The same, read | 1,224 (1,195 to 1,277) | 686 (651 to 752) | 1.8 | 12.9; 15.3 |
| 1 GB in one stream, tmpfs, write | 758 (715 to 767) | 353 (344 to 355) | 2.1 | 13.2; 11.5 |
| The same, read | 812 (774 to 814) | 385 (383 to 416) | 2.1 | 10.4; 5.9 |

One stream is limited by its TLS connection, whose ends each run on one core.

Suite `gateway-ranges-tmpfs` reads 64 KB at random offsets of a 2 GB file.

| Work | Coset | MinIO | Ratio |
|---|---|---|---|
| Median time to the first byte, ms | 2.3 (2.3 to 2.5) | 6.5 (6.5 to 6.6) | 2.8 |
| Its p99, ms | 3.5 (3.1 to 3.8) | 8.3 (8.2 to 9.1) | 2.4 |
| Fetched from the servers, KB, 15 requests | 175 (117 to 175) | | |
| The same for an open-ended range that is dropped after 64 KB | 467; its transfers end in 2.5 ms (1.6 to 4.3) | | |

## Scale, at 0.1.0 and 0.2.0

### Many files and connections

Suites `tree-disk`, `connections` and `gateway-memory-tmpfs` on the same machine, one run each.

| Work | Measured |
|---|---|
| 100,000 files of 1 to 8 KB: `put -r`, `get -r` | 22.1 s, 11.7 s |
| The same: `ls`, `rm -r`, `admin wait-healthy`, the restart of a server | 0.69 s, 1.9 s, 1.1 s, 0.32 s |
| One server with 9,000 connections | 312 MB resident; 475 MB after each has carried 256 KB; 0.7 ms of CPU time per handshake |
| The gateway with 100 parallel transfers of 20 MB | Writes 1,182 MB/s, reads 2,350 MB/s; at most 420 MB resident |
| The same reads beside 9,000 open connections | 723 MB/s; at most 496 MB resident |

### A server with 31 million shares

Shares of 152 bytes on ext4, on a machine under other load, one run each. The index has 2.6 GB and was in the page cache, except for the start. On a hard disk,
leave that much memory to the page cache, because a survey reads the index at random.

    CGO_ENABLED=0 go test ./internal/share/store -run NONE -bench Population -timeout 0 -population 31000000 -population-directory DIR

| Work | Measured |
|---|---|
| `coset dev start` of the server, with none of its files cached | 0.4 s |
| Opening the store, with a full newest log | 0.9 s |
| Peak resident memory of the server, under 200 operations per second, a sweep and deletions | 464 MB |
| Peak resident memory of the store while it takes 43,000 shares per second | 661 MB |
| Probe of a stored share; of an absent one | 27 us; 6 us |
| A sweep's pass over the index | 44 s |
| Scrub, per share | 35 us |

### The catalog

A voter's database takes 237 MB per million files, audit log included (one run with 1 million entries). If it does not fit in the page cache, lookups read the disk.

`make bench-catalog` alternates between fully compacted catalogs of 1 million and 50 million entries, each with 10 voters among 75 processes, and then replaces a voter of the large
one. Its open loop sends 1,000 operations per second on uniformly random 55-byte keys, 87% lookups and 13% overwrites. `go run ./test/benchmark/catalog -parts 64` gives each entry 64 parts.

## Components, at 0.1.0 and 0.2.0

### Consensus

All voters run in one process and share one ext4 disk, so a commit pays for 10 concurrent fsyncs. The machine has 32 vCPUs and a load average near 20.

    GOMAXPROCS=8 go test ./internal/consensus -run - -bench Operations
    go test ./internal/consensus -run - -bench Election -benchtime 20x
    GOMAXPROCS=8 go test ./internal/consensus -run - -bench ReplaceMember -benchtime 1x -entry-count 50000000

| Operation, 10 voters | p50 | p99 | Per second |
|---|---|---|---|
| One synced local write, for comparison | 0.43 ms | 1.8 ms | 2,000 |
| Commit of 300 bytes, 1 caller | 1.7 ms | 4.2 ms | 540 |
| Commit of 300 bytes, 256 callers | 7.6 ms | 33 ms | 30,000 |
| ReadIndex, 1 caller | 0.36 ms | 1.0 ms | 2,500 |
| ReadIndex, 256 callers | 2.6 ms | 8.6 ms | 89,000 |
| From the leader's crash to the next commit, 20 crashes | 534 ms | 647 ms (maximum) | |

With 3 voters, a new one caught up on 50 million keys of 132 bytes in 64 s. Meanwhile one client's commits had a p99 of 2.8 ms, and its reads 1.6 ms.

### Integrity and entropy

One core (Zen 5).

| Other work | Speed |
|---|---|
| Signed rows | BLAKE3 at 4.7 GB/s; per 16 rows, a signature of 20 us or a verification of 50 us |
| Verifying fingerprints | 27 GB/s of share bytes |
| Entropy, in draws of 16 KiB | 1.5 GB/s, against 0.32 GB/s from `crypto/rand` |

Decoding past [wrong shares](../../docs/code.md#wrong-shares), from all 75 at k = 54:

| Wrong shares with valid fingerprints | Recovered | Time per row |
|---|---|---|
| Up to 8, anywhere | always | 0.7 ms |
| A whole zone and one more | always | a few attempts of the Welch-Berlekamp decoder |
| A whole zone and any 3 more | always | 0.14 s after a wrong rebuild |
| 10 at random | 20 of 20 trials | 17 ms |
| 12 at random | 18 of 20 | 0.4 s |
| 14 at random | 0 of 20; the read is refused | 1.2 s |

## Rebuilds on one machine, with the throttle of 0.4.0

From `make bench-links` and `make bench-headline`.

| On loopback, 32 vCPUs; 3 runs | Healthy p99 | Ratio | Rebuild | CPU-seconds |
|---|---|---|---|---|
| 600 servers; 50,000 files of 1 to 40 KB at 266 files/s, 87% reads | 5.6 to 5.8 ms | 1.35 to 1.62 | 58 to 60 MB in 18 s, and 26 to 28 s after the loss | 140 to 157 |

| Mbit/s | Readers | Healthy p99 | Ratio | Utilization | Rebuilt MB/s |
|---|---|---|---|---|---|
| 100 | 10% | 95 ms | 1.33 | 80% | 3.3 |
| 100 | 30% | 111 ms | 1.80 | 65% | 2.1 |
| 300; 3 runs | 10% | 34 ms | 1.26 to 1.29 | 78 to 81% | 9.9 to 10.3 |
| 300 | 30% | 40 ms | 1.99 | 67% | 6.9 |
| 300, with BBR and a queue of 10 ms | 30% | 100 ms | 1.72 | 66% | 6.4 |
| 300 | None | | | 85% | 12.1 |
| 1,000 | 10% | 14 ms | 1.19 | 83% | 35 |
| 1,000 | 30% | 15 ms | 2.16 | 73% | 23 |

Unless a row says otherwise, it is one run with CUBIC and a queue of 100 ms, at raised priority on 32 vCPUs that had other work. On 8 vCPUs, the ratio at 300 Mbit/s and 30% is 2.0 to 3.4.
At 30%, [the second release](earlier-figures.md#limited-links) delayed reads less.

### Rebuild times at full size

This is arithmetic, not a measurement. The rates of groups and links are those of 0.4.0, which sent more bytes than [repair does now](../../docs/repair.md).

| Rebuild | Scaled from | Time |
|---|---|---|
| A group of 90 TB | 122 MB/s after the grace period, on the 150 machines with 2 cores | 8.5 days |
| A server of 6 TB: without clients; with 30% of its group's disks in use | [136 and 81 MB/s](../decisions/repair-order.md#measurements) on modelled disks, in virtual time, with unlimited cores | 12; 21 hours |
| The same without clients, if its whole group shares 6 cores | [14 MB/s](../decisions/time-breakdown.md), one run on 40 machines | 5 days |

Where links are the limit, repair rebuilds about 40 MB/s per Gbit/s without clients, 35 with readers at 10% and 23 at 30%. No link above 1 Gbit/s was measured.
For a group of 50 TB those rates give the times below; multiply them by 1.8 for 90 TB.

| Each data center's link | Without clients | Readers use 10% | Readers use 30% |
|---|---|---|---|
| 10 Gbit/s | 35 hours | 40 hours | 60 hours |
| 40 Gbit/s | 8.7 hours | 9.9 hours | 15 hours |
| 100 Gbit/s | 3.5 hours | 4.0 hours | 6.0 hours |

At 100 Gbit/s that takes 0.6 cores on each of 585 servers. Each job must then end within 0.4 s, because the default `memory_limit` lets each of the 8 placements
have 190 MB in progress. Raise the limit if the links stay idle.

## The mix beside MinIO, at fca1962

Three alternating runs gave 1.54 (1.32 to 1.57) times MinIO's rate, and 790e806 gave 0.58 (0.42 to 0.87). MinIO itself varied from 1,332 to 2,350 MB/s.

## Repair in one process, before the last changes of 0.5.0

CPU-seconds of all participants per rebuilt GB, in one process, without handshakes and the targets' writes. These are medians of 3 alternating runs on 32 overloaded vCPUs (Intel).

| Work | 0.4.0 | 40 groups | 5 groups |
|---|---|---|---|
| A group | 79 | 47 | 48 |
| One server, without its check | 286 | 106 | 228 |

    go test ./internal/repair -run '^$' -bench Job

[rebuild-on-machines.md](../decisions/rebuild-on-machines.md) has later runs on another processor.

## Small files on disk, before the last changes of 0.5.0

`coset bench --objects 2000 --duration 6s --concurrency 256` against `coset dev start`, on 32 vCPUs and one disk. Medians and ranges of 3 alternating runs:

| Work | 0.4.0 | 0.5.0 |
|---|---|---|
| 4 KB, reads/s (`--read-share 1`) | 11,657 (8,240 to 12,126) | 10,021 (9,613 to 10,720) |
| 4 KB, writes/s (`--read-share 0 --zipf 0`) | 3,434 (2,898 to 3,954) | 3,570 (3,363 to 3,775) |
| 1 to 40 KB at 266 files/s in an open loop: read p99, ms | 9.3 (8.9 to 14.6) | 9.5 (8.3 to 9.8) |

## The three versions on a shared disk

[The table below](#the-main-job-on-tmpfs) is from tmpfs, at 795b4f95. Two earlier sets of 3 alternating runs used the machine's disk, whose rate varies by a factor of 2 between runs. In the second set the
virtual CPUs also waited 100 to 2,800 s for their host. Cells are the three runs.

| Work | Set | 7e3a3ec | 790e806 | a96c1955 in set 1, and 19bc9a52 in set 2 |
|---|---|---|---|---|
| Large writes, MB/s | 1 | 246, 206, 211 | 450, 272, 259 | 395, 188, 241 |
| | 2 | 152, 183, 367 | 342, 512, 482 | 136, 187, 349 |
| Large reads, MB/s | 1 | 2,201, 2,411, 2,043 | 3,963, 3,173, 3,628 | 3,756, 3,497, 3,832 |
| | 2 | 225, 1,584, 1,481 | 1,007, 2,733, 3,572 | 2,947, 3,661, 3,575 |
| A group plus 2, s | 1 | 9.7, 7.8, 10.0 | 10.3, 12.3, 11.9 | 16.7, 18.7, 17.1 |
| | 2 | 25.1, 10.2, 10.6 | 14.9, 11.0, 11.1 | 10.5, 9.5, 9.3 |

Large writes on that disk were slower than 790e806's in all six pairs, and the cause was not found. On tmpfs their ranges overlap. The slow rebuild of set 1 [was fixed](../decisions/rebuild-on-machines.md).

## Release 0.5.0 against 0.4.0

Medians and ranges of 3 alternating runs on 32 vCPUs.

### The main job on tmpfs

With [the manual's method](../../docs/benchmarks.md#three-versions).

| Work | First version (7e3a3ec) | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Large reads, GB/s | 2.6 (2.5–2.6) | 4.0 (3.9–4.2) | 4.1 (4.0–4.3) |
| Large writes, GB/s | 1.7 (1.0–1.8) | 2.5 (1.8–2.8) | 2.2 (2.1–2.5) |
| Rebuilding a group plus 2 under 4 GB of files, s | 8.6 (7.7–10.1) | 9.9 (9.8–11.0) | 8.4 (8.3–8.9) |
| 4 KB, reads/s | 6,547 (6,136–6,743) | 12,612 (12,060–13,163) | 11,475 (11,339–11,659) |
| 4 KB, writes/s | 3,669 (3,654–3,871) | 4,673 (4,544–4,798) | 4,434 (4,159–4,471) |

### Modelled hard disks

With [the manual's method](../../docs/benchmarks.md#hard-disks).

| Work | 0.4.0 | 0.5.0 |
|---|---|---|
| Storing 2.6 GB, s | 6.8 (6.3 to 7.0) | 2.9 (2.7 to 4.2) |
| Seeks per server and GB: write; read | 191 (191 to 195); 163 (162 to 170) | 60 (60 to 62); 22 (19 to 23) |
| Gateway CPU-seconds per GB, with the delay model: write; read | 18 (18 to 23); 6.8 (6.4 to 7.4) | 9.5 (9.5 to 13); 6.4 (6.3 to 13) |
| Mix: reads, MB/s; their p50 in s | 409 (397 to 411); 0.80 (0.80 to 0.81) | 1,007 (1,005 to 1,062); 0.46 (0.40 to 1.5) |
| Cold ranges at 30% of the disks' time, per second; p99 in ms | 82 (82 to 83); 58 (58 to 60) | 85 (85 to 86); 61 (58 to 82) |
| A server's rebuild of 63 MB without clients, MB/s | 15 (12 to 15) | 31 (31 to 35) |
| Its CPU-seconds per GB, without the verification | 300 (285 to 420) | 328 (316 to 333) |

The mix's rate follows from the disk time of a lone transfer, so 0.5.0 is offered more. Its rebuild includes the verification, which 0.4.0 does later, and is bound by the cores.
