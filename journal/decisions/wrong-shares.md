# Reading past wrong shares

## Problem

A lying server can return a wrong share with a valid fingerprint. GCM detects the wrong decode but does not say which of the 54
shares caused it. Reads should succeed with 6 liars and more, in bounded time.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Random sets of 54 until one authenticates | Computed: 3,700 trials for 6 liars, 83,000 for 8, each with a new matrix (about 50 us) | Too slow alone |
| Erase the zones whose local parity fails | Free | Two liars in one zone cancel, and only one zone can be erased |
| Locate errors from the span of the syndromes of a row's 127 stripes | One elimination | Liars that send proportional errors defeat it |
| Welch-Berlekamp for linearized Reed-Solomon codes | Measured: 0.6 to 0.7 ms per row for 1 to 8 liars | Chosen |

The decoder corrects any errors up to half the distance, whatever their values. It runs on one word, not 127: each block is
compressed with weights that the liars do not know. The key has no tag of its own, so its word is added to the row's word and both
are located together.

Beyond the radius, the same decoder runs on subsets, since an erasure costs half as much as an error. Of 20 trials each, it recovered
20 with 10 random liars (17 ms on average), 18 with 12 (375 ms) and none with 14 (1.2 s to refuse).
