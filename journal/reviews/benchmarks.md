# Measuring again after signed rows

## Problem

The published figures predated signed rows, write tokens and the client's window. They also depended on code that ran only in the benchmark's
environment (huge pages for an output file on tmpfs, `mmap` of shares, Reno on loopback), and the gateway served plain HTTP while MinIO served TLS.
[docs/benchmarks.md](../../docs/benchmarks.md) has the new figures: the mix from `7db7d8a`, and the other suites from `671237f`.

## The first release against `7db7d8a`

Coset alone on an idle 32-vCPU machine, each commit with its own benchmark program, alternately, three runs each:
`go run ./test/benchmark -minio "" -suites 'medium-tmpfs|small-disk' -duration 1s`. Each number is one run's median of 3. The ratio is that of the medians.

| Work | `0d2f5db` | `7db7d8a` | Ratio |
|---|---|---|---|
| 50 MB, write, MB/s | 2,086; 1,950; 2,140 | 2,150; 2,083; 2,176 | 1.03 |
| The same, read | 2,904; 3,243; 2,813 | 2,006; 2,744; 2,698 | 0.93 |
| 50 MB, 8 clients, write | 3,096; 3,431; 3,215 | 3,244; 3,160; 3,164 | 0.98 |
| The same, read | 4,809; 4,633; 4,962 | 4,418; 4,562; 4,628 | 0.95 |
| 4 KB, 256 concurrent, writes/s | 4,931; 5,395; 5,433 | 4,358; 4,529; 4,393 | 0.81 |
| The same, CPU-ms each | 4.8; 4.4; 4.5 | 5.7; 5.6; 5.9 | 1.27 |
| 4 KB, 256 concurrent, reads/s | 15,795; 17,303; 16,919 | 15,019; 15,543; 14,604 | 0.89 |
| The same, CPU-ms each | 1.7; 1.6; 1.7 | 1.9; 1.9; 2.0 | 1.12 |
| 64 KB, 256 concurrent, writes/s | 4,066; 4,233; 3,954 | 4,015; 3,655; 3,725 | 0.92 |
| The same, reads/s | 12,374; 13,856; 12,919 | 12,175; 12,673; 11,062 | 0.94 |
| 4 KB, one at a time, write, ms | 7.2; 6.6; 6.4 | 7.0; 7.6; 6.9 | 1.06 |
| The same, read, ms | 2.0; 1.7; 1.7 | 2.0; 2.0; 2.1 | 1.18 |
| `coset get` from a new process, ms | 44; 37; 35 | 38; 35; 37 | 1.00 |
| Gateway, HTTP against TLS: 4 KB, 256 concurrent, writes/s | 4,362; 5,019; 4,810 | 3,822; 3,776; 3,653 | 0.79 |
| The same, reads/s | 10,900; 12,248; 11,355 | 11,009; 11,077; 10,890 | 0.97 |

Reads were allowed to lose 10%. Eight clients are within that. One client is within it by the medians, but its pairs are 0.69, 0.85 and 0.96, so
three runs do not settle it. Small files were not to regress, and they did. That is not fixed.

A profile of 20,000 writes of 4 KB on a busy machine showed no single cause. Of all samples, the servers' admission of a write took 5%, with 1.5% for
decoding the descriptor and 1.4% for the token. The client encodes the descriptor again for each of its 75 messages, 1.9%, and the write key and the
signature took about 1% each. Allocation and garbage collection also grew. Encoding the descriptor once per attempt was not tried. Small reads were not profiled.

## Against MinIO

| Work | Ratio before | Now | Target | Note |
|---|---|---|---|---|
| The mix of parts | 1.0, by another program | 0.85 | 2, missed | 18.0 CPU-seconds per GB against 10.7. In a profile with smaller files, no function exceeded 6% |
| 1 GB in parts of 8 MiB on disk, write; read | 1.2; 1.3 | 1.1; 1.2 | 2, missed | The gateway now serves TLS |
| One S3 stream, write; read | 3.7; 3.9 | 2.1; 2.1 | 2 | The same |
| 1 GB with the CLI, cached read | 2.8 | 1.5 | 2, missed | The output file no longer gets huge pages. The changes were not measured one by one |
| 50 MB reads with 17 servers down, of healthy | 0.90 | 0.85 | 0.90, missed | |

The virtual CPUs waited 37 s for the host during the 139 s of the parts, stream and range suites, and at most 8 s during each other group of suites.

Not measured again, and therefore only below: `large-tmpfs`, `gateway-parts-tmpfs`, `gateway-overhead-tmpfs`, `gateway-listing-disk`, a million files,
the start and idle memory of a local cluster, and the catalog's benchmark at 50 million entries. One short run at 1 million, on a shared machine,
gave the same 237 MB on disk, and a peak of up to 241 MB resident per voter against 151 MB before.

## Figures of the first release

These were the manual's figures for `0d2f5db`: medians of 3 alternating runs, or of 3 such medians on tmpfs. "Baseline" is the tag
[`baseline`](baseline.md), in a separate run without MinIO. The target was twice MinIO, and 7 and 4 CPU-seconds per GB to write and to read.

| Work | Coset | MinIO's best | Ratio | Baseline | CPU-s/GB: Coset; MinIO; baseline |
|---|---|---|---|---|---|
| 1 GB, CLI, tmpfs, write, MB/s | 2,697 (2,551 to 2,737) | 2,038 (1,992 to 2,060) | 1.3 | 1,102 | 9.8; 13.3; 18.3 |
| The same, read | 2,899 (2,758 to 3,080) | 1,195 (1,153 to 1,235) | 2.4 | 1,245 | 7.2; 9.1; 14.1 |
| 1 GB, CLI, disk, write | 1,315 (1,218 to 1,432) | 1,263 (1,253 to 1,379) | 1.0 | 981 | 11.0; 13.4; 19.8 |
| The same, read | 2,889 (2,525 to 2,913) | 1,025 (963 to 1,096) | 2.8 | 1,350 | 6.9; 8.7; 13.7 |
| The same, read with an empty page cache | 1,653 (1,638 to 1,667) | 970 (959 to 1,079) | 1.7 | | |
| 50 MB, library, tmpfs, write | 2,003 (2,001 to 2,076) | 744 (726 to 768) | 2.7 | 1,241 | 10.1; 12.8; 17.0 |
| The same, read | 3,162 (3,059 to 3,348) | 1,639 (1,597 to 1,689) | 1.9 | 1,471 | 5.5; 6.4; 11.3 |
| 50 MB, 8 clients, tmpfs, write | 3,182 (3,042 to 3,332) | 1,601 (1,506 to 1,611) | 2.0 | 2,238 | 9.9; 13.7; 13.3 |
| The same, read | 5,006 (4,883 to 5,331) | 3,757 (3,509 to 3,812) | 1.3 | 3,181 | 5.9; 5.9; 9.1 |
| 4 KB, 256 concurrent, disk, writes/s | 4,820 (4,534 to 4,877) | 75 (72 to 84) | 64 | 2,212 | |
| The same, reads/s | 14,280 (13,401 to 15,886) | 2,690 (2,514 to 2,704) | 5.3 | 4,857 | |
| 64 KB, 256 concurrent, disk, writes/s | 3,893 (3,840 to 4,059) | 62 (38 to 63) | 62 | 1,622 | |
| The same, reads/s | 9,648 (9,195 to 10,241) | 1,775 (1,495 to 1,783) | 5.4 | 4,624 | |
| 4 KB, one client, median write, ms | 7.8 (7.7 to 8.2) | 16.3 (16.0 to 16.8) | 2.1 | 8.2 | |
| The same, read, ms | 2.3 (2.1 to 2.4) | 4.8 (4.7 to 5.7) | 2.1 | 2.6 | |
| `coset get` from a new process, ms | 37 (30 to 45) | | | 60 | |

The disk took 2,332 MB/s in 8 direct streams. The roofline, the sum of the single-core costs of TLS, TCP, entropy, coding and storage, was
6 CPU-seconds per GB to write and 3 to read. Another program measured 324 writes/s for MinIO at 4 KB. SeaweedFS, with 3 replicas, no fsync and
no internal TLS, reached 22,960 reads/s and 5,998 writes/s on such a machine.

The gateway was reached over plain HTTP, and MinIO over TLS:

| Work | Gateway | Comparison | Ratio |
|---|---|---|---|
| 1 GB stream, tmpfs, write; read, MB/s | 1,303; 1,619 | MinIO 352; 414 | 3.7; 3.9 |
| The same in another run | 1,220; 1,467 | The library 2,731; 3,454. HTTP without storage 1,329; 2,052 | 0.45; 0.42 of the library, against a target of 0.8 |
| The same write with SHA-256; with Content-MD5 | 1,027; 560 | The checksum alone 1,479; 704 | 0.69; 0.80 |
| 1 GB in parts of 8 MiB, 10 at a time, tmpfs, write; read | 1,294; 2,147 | MinIO 993; 1,884 | 1.3; 1.1 |
| The same on disk | 603; 2,253 | MinIO 514; 1,686 | 1.2; 1.3 |
| 1 GB in parts of 5 MiB, 4 at a time, tmpfs, write; read | 936; 1,301 | MinIO 443; 675 | 2.1; 1.9 |
| The same on disk | 423; 1,373 | MinIO 298; 656 | 1.4; 2.1 |
| 64 KB of a 2 GB file, first byte, median; p99, ms | 3.0; 4.1 | MinIO 7.1; 9.1 | 2.4; 2.2 |
| Fetched for that range; for an open-ended one that is dropped after 64 KB | 220 KB; 497 KB | | |
| 4 KB, 256 concurrent, disk, writes/s; reads/s | 4,087; 8,030 | | |
| 64 KB, the same | 2,114; 5,803 | | |
| Page of 1,000 keys out of 1,000,000, ms | 8.3 | Out of 1,000: 9.0 | 1.08 |
| Peak memory with 100 parallel transfers of 20 MB; beside 9,000 connections | 401 MB; 416 MB | | |

Without a peer, and one run each but for the first two rows:

| Work | Measured |
|---|---|
| 50 MB reads by 8 clients on tmpfs, a group plus 2 servers down | 4,885 MB/s (4,689 to 4,916), 90% of healthy |
| 4 KB reads, the same | 15,576/s (15,301 to 16,608), 96% of healthy |
| `coset dev start` of 75 servers; of 600 | 1.9 s; 5.6 s, on a loaded machine |
| Proportional set size of an idle server among 75 | 8 MB; up to 14 MB on a catalog voter |
| 100,000 files of 1 to 8 KB: `put -r`, `get -r`, `ls`, `rm -r`, `admin wait-healthy` | 15.9 s, 11.7 s, 0.64 s, 1.4 s, 0.98 s |
| 1,000,000 such files, on a disk half as fast | 257 s, 160 s, 7.7 s, 16.1 s, 15.1 s. No command took over 240 MB |
| One server with 9,000 connections | 307 MB resident; 470 MB after each has carried 256 KB; 0.8 ms of CPU per handshake |

The catalog, on tmpfs, in six runs of `go run ./test/benchmark/catalog -rounds 1 -window 5s`; [catalog-scale.md](../decisions/catalog-scale.md) discusses them.

| | 1 million entries | 50 million entries |
|---|---|---|
| Database per voter, audit log included | 237 MB | 12 GB |
| Lookup p50, three runs on an undisturbed host | 1.09 to 1.11 ms | 1.07 to 1.15 ms |
| Lookup p99, the same runs | 4.2 to 4.9 ms | 3.8 to 4.5 ms; ratios 0.81, 0.91, 1.00 |
| Lookup p99, three runs in which the virtual CPUs waited for the host | 4.6 to 30 ms | 15 to 51 ms; ratios 1.46, 1.68, 3.20 |
| Peak resident memory of a voter | 151 MB | 1.15 GB after 5 minutes of load |
| From the kill of a voter until its replacement votes (one run, 5 s settling time) | | 4 min 29 s |
| Lookup p99 during that replacement; failed operations | | 6.1 ms; 0 |
