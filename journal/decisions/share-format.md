# The share format

## The key needs its own fingerprint

The simplest layout puts the 4 key symbols at the start of the first block, under that block's fingerprint. It leaks. In a
repair the key symbols are padded at threshold N-1, but the fingerprint is an ordinary symbol, padded at threshold 12. Thirteen
dealers then know the pad of the fingerprint and of the data symbols, subtract the data's part of the hash, and are left with a
linear function of the key. `TestSharedFingerprintWouldLeakKey` in `test/audit` recovers it. So the key block has a fingerprint of
its own, and all its 40 bytes take the key pad. The cost is 8 bytes per share.

## Block size

| Symbols + fingerprint | Stored bytes per payload byte | Smallest read at k = 54 |
|---|---|---|
| 63 + 1 | 1.815 | 27 KiB |
| 127 + 1 (chosen) | 1.800 | 54 KiB |
| 511 + 1 | 1.789 | 216 KiB |

These are computed. The limit was 1.82. With 127 + 1 a block is 16 whole vectors, and the fingerprint is its last symbol. Since
fingerprints form a codeword, the encoder hashes only the 54 information shares, and the parity matrix yields the other 21.

## The public codeword

A codeword drawn per block from the segment ID would cost a hash and 54 products per block on every server. One fixed codeword with
pseudorandom coefficients, times a scalar per block, costs two products. It still separates indexes (its symbols are distinct and
nonzero), segments and offsets (the scalar), and wrong repair coefficients (it lies in no smaller code). Verification ran at 16 GB/s.
