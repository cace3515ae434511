# The matrix kernel

## Problem

Encoding takes 42 x 12 + 16 x 54 products in GF(2^64) per stripe, and decoding 42 x 12. The targets, from a C prototype, were
2.9 and 7.8 GB/s per core. One kernel has to serve 8-byte buffers and megabyte ones, at any alignment.

## Roofline

A loop of independent 512-bit VPCLMULQDQ took 0.65 to 0.72 ns per instruction on the Zen 5 virtual machine, depending on the
minute. With pairing, one row of 128 stripes (43,008 data bytes) needs 8,256 instructions to decode and 22,944 to encode. At
0.68 ns that is 7.7 GB/s and 2.76 GB/s. So the targets are the multiplier's limit at the fastest clock observed.

## Options

- **Register blocking, as in matrix multiplication.** Not built. The multiplier accepts one instruction per two cycles and the core
  does two loads per cycle, so operands can come from L1. The kernel copies one vector of each input to the stack and runs all rows
  over that copy. Each input line is then read once, and 54 buffers at the same page offset do not evict each other.
- **Reduction by two more multiplications.** Rejected on paper: 4 more multiplications per output on top of 12. Shifts use other
  ports. The scalar product does reduce by multiplication, since latency matters there.
- **GFNI on byte-sliced symbols.** On paper 64 affine instructions per 64 products, about twice the cycles of paired VPCLMULQDQ.
- **Unrolling the loop over pairs.** My guess was that a loop bound by the multiplier gains nothing from it. That is true only for
  the best case. Alternating binaries, 40 runs each, microseconds per row:

| Pairs per iteration | Decode best | Decode median | Encode best | Encode median |
|---|---|---|---|---|
| 1 | 7.9 | 13.2 | 19.3 | 33.3 |
| 2 | 6.5 | 12.0 | 19.1 | 27.0 |
| 6 (chosen) | 6.5 | 11.2 | 18.0 | 27.7 |

  The medians are far from the best runs because other work shared the machine. On an otherwise idle Zen 3 virtual machine (AVX2
  kernel), the spread was as wide and the gain was within it: 2.4 to 2.7 GB/s decode before and 2.8 to 3.1 after in one series of runs,
  1.5 to 2.8 and 1.8 to 3.2 in another.

## Result

The best of 200 short runs: 2.59 GB/s encode and 7.09 GB/s decode, which is 94% and 92% of the roofline and about 10% below the
targets. The medians of the same runs, under heavy load, were 1.6 and 3.9.

More kernel work would not show. A 1 MiB segment takes 2.2 ms to encode, of which 1.3 ms is entropy and 0.4 ms the kernel.
Reading `/dev/urandom` instead of `crypto/rand` made no difference on Zen 5 (329 against 318 MB/s) and was slower on Zen 3 (283
against 460). The health tests cost less than the noise on Zen 5 and 13% on Zen 3 (528 to 460 MB/s).

## Small files

`NewMatrix` detects a leading identity block and a row of ones. So coset masking, pad extraction and local repair need no special
entry points, and pay for no multiplications by 0 or 1.

Decoding 4 KiB from a new random set of shares took 105 us, because the key code and the data code each solved the same system.
They now share one cache per dimension: 67 us, in a separate run. From the information set it takes 5 to 9 us.

## Second round: GFNI, memory and entropy

Timings vary 2.5 times from second to second, even with the machine idle, probably because other guests run on the sibling
hardware threads. "Best" below is an undisturbed core and "median" a shared one. Old (524dd26) and new binaries ran alternately.
On this day's host the old kernel's best runs were 3.05 and 9.1 GB/s, above the targets: the earlier miss was the clock.

### Ports

Loops of independent 512-bit instructions, in cycles per group, at best:

| Group | Cycles | Group | Cycles |
|---|---|---|---|
| VPCLMULQDQ | 2.03 | VPCLMULQDQ + 5 XOR | 2.34 |
| GF2P8MULB or GF2P8AFFINEQB | 0.51 | VPCLMULQDQ + 7 XOR | 3.03 |
| XOR or VPUNPCKLQDQ | 0.27 | VPCLMULQDQ + 3 GF2P8MULB + 3 VPTERNLOG | 2.58 |
| 2 GF2P8MULB + 2 VPTERNLOG | 1.03 | 2 GF2P8AFFINEQB + 2 VPERMB | 2.02 |

So VPCLMULQDQ is not one slot on a port of its own: it costs 4 to 5 of the 8 vector slots in its two cycles. The paired kernel
leaves almost nothing for GFNI to use, and I dropped the idea of mixing the two.

| Per row of 128 stripes | Decode | Encode | At 3.5 GHz |
|---|---|---|---|
| VPCLMULQDQ with pairing | 16,512 cycles | 45,888 | 9.1 and 3.3 GB/s |
| GFNI: 15 instructions per 64 products, 81 per 64 symbols in or out | 11,934 | 30,564 | 12.6 and 4.9 GB/s |

### The tower kernel

The first round rejected GFNI at 64 instructions per 64 products. In GF(256)^8 with evaluation at 15 points it takes 15. The price is
the change of basis: 64 affine instructions for 8 values, and an additive FFT for the other 7 (17 products, not 56). The output side
is the transpose of the input side, because the coefficient's weights absorb the interpolation.

| ns per row, interleaved in one process | 42 x 12 best | median | 16 x 54 best | median |
|---|---|---|---|---|
| VPCLMULQDQ | 4,760 | 5,810 | 8,900 | 10,870 |
| GFNI | 4,240 | 5,140 | 6,920 | 8,330 |

The product stage runs at the port limit. The changes of basis take about 62 cycles per 64 symbols against 43, because their
multiplying and shuffling phases do not overlap.

| Step | Result |
|---|---|
| Both halves of a tile alternate in the FFT | 8 tiles in: 411 to about 290 ns; out: 381 to about 290 (best, separate runs) |
| Weights as broadcast memory operands of GF2P8AFFINEQB, to save instructions | 13% slower: bound by loads. Removed |
| Building the weights on first use | 28 us per 14 x 54 matrix, against 2 us saved per row. They are now built at the 16th row |

Rejected on paper:

- **The code's structure.** Symbol (z, j) is x^j times term z + 15j of one linear recurrence, so a zone's block of the coset matrix is
  Hankel after a triangular change of basis. Toom and Karatsuba then need about 198 paired products for 258, with extra passes, for that
  one matrix. In the tower, the change of basis costs more than it saves.
- **Strassen.** One level saves 1/8 of the products and adds column terms: 1.08 times.
- **Pairing inside the tower.** Up to 17% fewer cycles in the product stage on an idle core, but more instructions, which limit a shared one.
- **Folding the coset matrix into the recovery matrix.** About 6% of a decode without one zone, for a second matrix per share set.

### Memory mattered more than arithmetic

My first benchmarks fitted in the caches. With 64 MiB, decoding took twice as long per byte, nearly all of it in loading shares: a row
takes 1 KiB from each of 54 buffers, which the hardware prefetcher does not follow. The kernels now prefetch the next block.

| 64 MiB, ms, best and median | Decode | Encode without entropy |
|---|---|---|
| Old | 54; 68 | 60; 86 |
| GFNI alone | 41; 62 | 57; 72 |
| GFNI, prefetch into L2 | 30; 44 | 50; 59 |
| GFNI, prefetch into L1 (chosen) | 30; 38 | 47; 54 |
| AVX-512 without and with prefetch, best | 47, 27 | 58, 54 |
| AVX2 without and with prefetch, best | 49, 34 | 85, 77 |

So prefetching gains more than GFNI does on a decode. Sealing, coding and fingerprints already ran row by row, so there was no pass to fuse.

### Entropy

| Change | us per 16 KiB, median |
|---|---|
| The cycle test probes every 15th byte pair in a filter, instead of two `bytes.Contains` | 3.4 to 1.7; 0.06 more for a 32-byte read |
| The repetition test compares 8-byte prefixes; or is unrolled four times | 0.94 to 1.0; 2.3. Both removed |
| The `getrandom` system call instead of the vDSO | 46.8 to 41.8; with all 32 cores drawing, 47 to 52 down to 41 to 45 |
| `splice` from `/dev/urandom`; reads of 4 or 64 KiB | Slower; no difference beyond the noise |

The first round's "no difference" between the paths was noise: a difference of 12% shows only when single reads alternate. The likely
cause is that the vDSO computes one ChaCha20 block at a time with vector instructions, whose latency is 2 cycles on Zen 5. Zen 3 favoured
the vDSO, so each process times both paths for about 0.3 ms. It chose the system call in 198 of 200 starts.

That choice (commit "Read entropy through the getrandom system call where it is faster") was removed again. It saved about 2% of a write or
a repair, and put a timing probe, a raw system call and a fallback between the proof and its only assumption. The source is `crypto/rand` alone.

### Setup and fingerprints

| Change | Median |
|---|---|
| Solver: variables exchanged in place in a pooled buffer, Euclidean inverse, row terms by `Dot` (not timed separately) | 35 to 22 us for a random set |
| A zone's only absent share by XOR, with no matrix | 4 KiB from 54 of 57 shares: 27 to 13 us; 1 MiB: 717 to 493 us |
| Extractors cached | 35 us to 46 ns per job and receiver |
| Unrolled `Dot`, and one product less per block | Verification 7.4 to 5.4 us per 100 KB |

The unrolled `Sum` was not timed alone. `NewSampler` (3 us), `GetRepairCoefficients` (0.6 us) and `CanDetermine` (0.2 us) already used the
matrix cache or no matrix, and are unchanged. A dealer's time is its entropy. Of the solver's time, a quarter is inversions and a
quarter row operations. Verifying a weighted sum of several blocks would be faster, but two related errors could cancel, so it was not built.

### Result

| Best; median | Old | New |
|---|---|---|
| Kernel encode, GB/s, 60 runs | 3.05; 2.09 | 3.85; 2.92 |
| Kernel decode | 9.14; 5.61 | 9.63; 7.51 |
| The same in a series of 150 shorter runs | 2.89; 2.29 and 9.03; 8.24 | 3.54; 2.67 and 9.72; 8.93 |
| Encode 64 MiB with entropy, ms, 5 runs | 119; 131 | 92; 103 |
| Decode 64 MiB | 45; 52 | 29; 31 |
| Decode 64 MiB without one zone | 50; 79 | 42; 47 |
| Decode 4 KiB from a random set, us | 46; 65 | 30; 47 |
| Decode 1 MiB from a random set | 704; 1,053 | 696; 1,057 |
| Encode 4 KiB | 17.9; 18.7 | 18.4; 20.3 |

What remains is outside this code: the kernel's generator is half of an encode, and the standard library's AES-GCM, which uses
128-bit instructions only, is half of a decode.
