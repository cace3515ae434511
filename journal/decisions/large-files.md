# Large files: the client's side

The first version wrote 1 GB through the CLI for about 20 CPU-seconds and read it for 15, against targets of 7 and 4.
All figures are for 75 servers on tmpfs and a 32-vCPU AMD EPYC virtual machine, with clients and servers together.
Single changes were measured as CPU time, in alternating runs, while other work kept the machine saturated. Server time
then also contains idle work and the host's page faults, so only client time is exact to 10%.

## Profile

The arithmetic was not the problem. On the servers, a third of the time went into context switches and the Go
runtime's monitor thread: about 400 us per 64 KiB message, of which the bytes explain 70. The client ran a garbage
collection every 20 ms and took 120,000 page faults per GB.

## What each change gained alone

| Change | Measure, median of 3 | Before | After |
|---|---|---|---|
| One free list per large size class, in place of `sync.Pool` | client CPU-s/GB, put; get | 8.3; 4.9 | 6.7; 3.8 |
| | page faults, put | 122,000 | 46,000 |
| Messages of 255 KiB in place of 64 KiB | client CPU-s/GB, put; get | 6.7; 3.8 | 5.2; 3.2 |
| | server CPU-s/GB, get | 6.3 | 4.9 |
| Batches encoded in parallel chunks, which read the file themselves | client CPU-s/GB, put | 5.7 | 5.8 |
| Collect only at the memory limit | client CPU-s, cold get of a small file | 0.22 | 0.15 |
| 512 small files of a tree at a time, in place of 128 (one run, 20,000 files) | CPU-s, put; get | 237; 159 | 173; 115 |
| 1 MiB pipes (2 runs) | client context switches per GB | 32,000 | 11,000 |
| The map fetched during the first lookup | round trips of a cold get; put | 5; 6 | 4; 5 |
| `fallocate` before a download to ext4 (isolated writes, one run) | CPU-s/GB | 0.33 | 0.22 |

A `sync.Pool` keeps one object per processor that no other can take. With 32 processors and buffers of megabytes, that
stranded more than the memory limit left free. Parallel chunks save no CPU. They are what makes 255 KiB messages usable:
a batch is then 11 MB of file, which one core takes about 30 ms to encode, and only six fit in memory.

Parallel decoding within a batch, and `Reader.WriteToAt`, shorten the serial tail of a 50 MB read. Neither was measured alone.

## Together, on a quiet machine

`go run ./test/benchmark -suites 'large-tmpfs|medium' -repeats 2`, three alternating runs of commits 955dd60 and 758c3e6.
Each run reports the higher of its two values, and each cell is the median of the runs. The second commit also has
changes to the servers, and not yet `WriteToAt`. docs/benchmarks.md has the current figures.

| Work | Before, MB/s | After, MB/s | MinIO's best, MB/s | CPU-s/GB before | After |
|---|---|---|---|---|---|
| 1 GB, CLI, write | 839 | 1,824 | 1,835 | 20.5 | 12.1 |
| 1 GB, CLI, read to tmpfs | 1,042 | 1,508 | 1,096 | 15.4 | 7.7 |
| 50 MB, write | 1,195 | 1,842 | 692 | 17.9 | 12.2 |
| 50 MB, read | 1,464 | 1,680 | 1,614 | 12.5 | 7.1 |
| 8 clients, write | 1,859 | 2,687 | 1,555 | 15.1 | 11.0 |
| 8 clients, read | 2,609 | 4,017 | 3,307 | 11.0 | 6.6 |

In the first pair of runs, three of Coset's four 1 GB reads fell to about 290 MB/s, and MinIO's to 200.

## What remained after the first round

Writes and parallel reads are now bound by CPU. From the profiles, in CPU-seconds per GB of file:

| Part | Write | Read |
|---|---|---|
| AES-GCM: the segment once, TLS at both ends | 1.9 | 1.5 |
| Entropy | 1.4 | 0 |
| Field arithmetic and fingerprints | 1.1 | 0.8 |
| Copies in crypto/tls and in loopback TCP | about 2 | about 1.5 |
| tmpfs, on the servers and for the client's file | about 2.2 | about 1.2 |

These alone exceed both targets. The rest is thread wake-ups, page faults and handshakes. AES-GCM is the one part with
a large factor left: Go's has no VAES kernel, and the machine's Linux is built without kernel TLS. Using VAES would take a cipher and a
TLS record layer of our own, which is too much unreviewed cryptography for at most a quarter of the time.

## What did not help

| Idea | Result |
|---|---|
| Huge pages for the client's buffers | Page faults fell from 48,000 to 11,000, but system time for a get doubled, from 0.7 to 1.4 s. |
| Staggering the share buffers against cache-set conflicts | Encoding 0.81 against 0.80 s/GB, decoding 0.69 against 0.71. |
| Parallel `pwrite` to the output file | No faster, and twice the CPU: the inode lock serializes it. |
| Writing the output through `mmap` | On tmpfs, from 2.5 times faster to 2.5 times slower between runs, always at 1.6 to 5.5 times the CPU. On ext4, at least 2 times slower. |
| A timer slack of 1 ms on the servers, to quiet the monitor thread | About 15% less server time for reads. Not adopted for large files, since it delays every timer and the hand-off of blocked system calls. `small-files.md` adopts 500 µs. |

## Other conditions

| Condition | Result |
|---|---|
| Round trips of 400 ms, injected at the client | 1 GB took 17 more round trips to write than a small file, and 20 more to read: 50 MB per round trip. At 20 ms, the default window therefore allows about 2.5 GB/s. |
| A stream of 20 GB through pipes, on the saturated machine | 25 s to write and 22 s to read, with equal checksums and at most 214 MiB resident. |
| A client on 2 cores | 4.3 CPU-s/GB to write and 1.6 to read, against 5.1 and 2.6 on 32. |
| The 128-bit PCLMULQDQ kernel, as on a CPU without VPCLMULQDQ | Client CPU 1.5 times that with AVX-512. |
| A group plus 2 servers down | Client CPU 2.7 against 2.5 s/GB to read. |

## Second round: the kernel's side

Whole-machine profiles (`perf record -a -g`) showed that the largest avoidable costs were in Linux, not in Coset's code. Two
32-vCPU machines were used: A with Linux 7.3, and B with 6.18, which took about 20% more CPU for the same work. The matrix
kernel became faster in the same round, so the totals in [benchmarks.md](../reviews/benchmarks.md) are not the sum of these rows.

| Change | Measure | Before | After |
|---|---|---|---|
| Huge pages for an output file on tmpfs (`MADV_COLLAPSE`, ahead of the writes) | isolated 1 GiB, s (A) | 0.74 | 0.07 to 0.14; up to 1.7 on memory that the host had to back first |
| The same with the next row | `coset get` of 1 GB, MB/s (A) | 1,160 | 2,500 |
| Servers on tmpfs read through a sequential mapping | server CPU-s/GB, 50 MB read (A) | 3.8 | 2.1 |
| | the same (B, 3 runs) | 2.8 | 2.9 |
| Raw system calls for that mapping | the same (B, 3 runs) | 3.1 | 2.9 |
| The CLI's heap in huge pages, touched in parallel first | put; get to /dev/null, MB/s (A, 2 runs) | 1,860; 2,390 | 2,060; 2,820 |
| | exit of the process, ms | 40 | 10 |
| The CLI's memory limit 24 MiB higher | client CPU-s/GB, put (A, one run, within noise). The live heap had been 165 MB of a goal of 172 | 4.6 | 4.4 |
| Servers defer ranges and write 1 MiB at a time | server CPU-s/GB, put; 8 clients (B, 3 runs) | 4.9; 4.6 | 4.4; 4.1 |
| Decoding chunks of 16 rows, not 48, and `WriteAt` of 512 KiB | 50 MB read, MB/s (B, 3 runs) | 3,340 | 3,800 |
| With that, 6 batches per read in place of 8 | server CPU-s/GB, 50 MB read (B, 3 runs) | 2.8 | 2.6 |
| Reno on loopback, in place of BBR | 50 MB reads of 20 ms or more, out of 128 (A); the median is 11 ms | 21 | 1 |
| Socket reads of 128 KiB, not 384 | client's peak resident MiB; no change in speed | 215 | 211 |
| `rm -r` lists while it deletes | 30,000 keys, s (A, one run) | 0.80 | 0.49 |

The mapping helps only where the first `read(2)` of each tmpfs page contends for the lock of the kernel's LRU lists. On A,
`folio_activate` was 1.3 of the servers' 3.6 CPU-seconds per GB. On B the mapping gained nothing, and we do not know why. On ext4
with large folios it gained nothing either, so disks keep `preadv2`.

The first round had rejected huge pages for buffers and `mmap` for the output. Both ideas were right and their form was wrong.
Threads that fault on one huge page seem to clear one each (a put took 11.8 CPU-s/GB in place of 4.9), so each must be touched once,
beforehand. And the output gains from huge pages, not from the mapping: with small pages, 4 to 16 threads all ended near 0.4 s per GiB.

### Where a write's CPU goes now

CPU-seconds per GB on A, from several profiles, with all cores busy. AES-GCM then runs at 2.8 GB/s per core.

| Part | Write | Read |
|---|---|---|
| AES-GCM: the segment once, TLS at both ends | 1.7 | 1.3 |
| Entropy | 1.0 | 0 |
| Field arithmetic and fingerprints | 0.9 | 0.5 |
| Copies into and out of crypto/tls | 0.7 | 0.4 |
| Loopback TCP | 1.0 | 0.8 |
| tmpfs on the servers, and the client's file | 1.6 | 0.7, and 0.5 for the file |

That is 6.9 and 4.2 before any scheduling, handshake or page fault, so the targets of 7 and 4 need a faster AES-GCM in
crypto/tls. Go 1.27.3 has no VAES kernel either. Twice MinIO for the 1 GB write would take about 6 on 32 cores.

### What did not help, or was not adopted

| Idea | Result |
|---|---|
| Messages of 511 KiB; a window of 256 MiB | Within noise for 1 GB. The first saved 0.3 CPU-s/GB on the servers for 50 MB writes, and cost as much for reads. |
| A window of 64 MiB, to fit the caches | Reads 20% slower: the batches shrink. |
| Per-processor pools for the socket buffers | The copies cost the same, and the CLI's puts were slower. |
| Staggered share buffers; prefetching the next row | Nothing, once the kernels prefetched by themselves. Before that, decoding cost 0.6 to 1.5 CPU-s/GB from run to run. We first blamed hedging, but the slow runs had no erased share. |
| `MADV_POPULATE_WRITE` for each new buffer | No change. |
| A larger `TCP_NOTSENT_LOWAT` | No change. |
| No hedges for bulk reads | No faster. |
| Writing to the file on the read loop | 0.7 CPU-s/GB less, against 0.5 for deferring. A slow disk would make the server look frozen. |
| `GOMAXPROCS=1` on the servers | 0.7 CPU-s/GB less to write and 0.3 to read, before deferring. It shows the cost of wake-ups, but a voter needs more cores. |
| Serving every bulk read on the read loop | 0.2 CPU-s/GB less, at the cost of the requests behind it. |
| Fewer batches while several transfers run | Up to 7% less CPU for 8 MB objects, and rates from 10% lower to 15% higher. |
| The syncs of a share's file and directory in parallel | No change. |
| Shares of 8 MB parts in the log, not in files | 10 writers on one disk: 740 in place of 400 MB/s. But a start reads once for each such share, and a server of a 2 PB cluster would hold 30 million. Adopted later, with [summaries](share-store.md#shares-of-s3-parts). |

### Repeated at c20ddd7

Three more runs of the tmpfs suites on another machine, as ratios to MinIO's best, write and read: 1.29 to 1.33 and 2.41 to 2.57 for 1 GB,
2.69 to 3.14 and 1.90 to 2.19 for 50 MB, and 1.91 to 2.05 and 1.31 to 1.37 for 8 clients. They agree with [benchmarks.md](../reviews/benchmarks.md).
