# The entropy source

## Problem

`crypto/rand` gave 0.32 to 0.39 GB/s per core, about 40% of a local repair's CPU time and half that of encoding. And a configured
`entropy_device` replaced it, also for the AES key, so one predictable device removed both layers of protection.

## Options

`BenchmarkFill`, draws of 16 KiB, both in one run on a busy machine.

| Source | GB/s | Verdict |
|---|---|---|
| `crypto/rand` | 0.32 | Kept for draws below 256 bytes, which include every key |
| `x/crypto/chacha20` | not measured | It has no assembly on amd64 |
| `x/crypto/chacha20poly1305`, sealing zeros under a new kernel key | 1.5 | Chosen. Poly1305 is wasted work, but the library is maintained and uses AVX2 |
| AES-CTR | not measured | Refused: the inner layer already rests on AES |
| An AVX-512 ChaCha20 of our own | not built | Probably faster, but it would be a cipher that no one else reviews |

The AEAD appends a tag, which is a function of the key stream. The last 16 bytes of a draw therefore come from the kernel with the key.
A test compares each draw with the reference ChaCha20 under the key that the kernel gave.

The cipher object keeps a copy of the key and has no method that erases it, so `reflect` zeroes it. Copies in registers and on the stack
are overwritten only by later calls.

## AVX-512

With [lanes](repair-lanes.md), entropy was 12% of a server's rebuild, and we built the rejected option after all: 70 lines of assembly compute 16 blocks at once, at 3.5 to 4.6 GB/s. They skip the final transposition,
which permutes the bytes of each KiB, and erase the registers. A test compares every byte with the reference, which answers the objection. Other processors keep the AEAD.

## The device

It is XORed in at full length. The health tests see the raw device bytes, because after the XOR even a stuck device would pass them.
The audit must record the final bytes, so it passes an `entropy.Unmixed`, a type that code outside the module cannot construct.
