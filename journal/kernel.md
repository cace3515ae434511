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
