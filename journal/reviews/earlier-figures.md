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
