# Packed local repair

## Problem

Servers die weekly, and repairing one cost 84 bytes sent and 463 CPU-seconds per rebuilt GB. Fifteen dealers yielded 3 pads, and a processing
node received 14 blinded shares.

## Options

| Protocol | Private against | Bytes sent; drawn, per rebuilt byte |
|---|---|---|
| Dealers and a processing node (removed) | 12 servers | 84; 70 |
| Packed, threshold 12 (default) | 12 servers | 70; 56 |
| Packed, threshold 6 | 6 servers and 6 links | 24.1; 10.1 |
| The same, with each block's last 2 symbols at threshold 13 | The same, with a shorter proof | 24.6; 10.6. Not built |

`TestLocalRepairTraffic` measures the bytes of the two that were built.

## What the proof needed beyond the design

A model's review proposed the protocol and checked the 9 lanes by rank computation. Two steps were missing.

- **The fingerprint couples the parts.** Counting one end of each link as a corrupt server is enough for threshold 12 alone. But it hands the adversary
  fingerprints at 6 more indexes, and those are combinations of the 9 lanes. So the proof shows that 6 links reveal nothing at all at threshold 12. The naive
  count fails there, because a link to the target shows one polynomial at two points. A case split on whether a helper has no tapped link closes it.
  The audit checks this too: the learned rank of those symbols must equal the adversary's own indexes.
- **Global repairs use the same links.** With a star of 6 links, one stripe is seen at 12 indexes, and the center's share would be the 13th. Dealers may be
  inside a helping group when few groups are up, so those links can carry pads. They expose no more dealers than one trunk, which the threshold covers.

Recordings of the first release's local repairs add nothing either. Any two honest slots lack the symbols of at least N - 12 dealers, directly or through a
slot without links, so the only combination of pads that the adversary can compute is the group's parity.

## Wrong guesses

- The audit's adversary that sees "every blinded value" failed at once: in a local job it saw every polynomial. That claim belongs to global jobs only.
- The audit divided a combination of several lanes into its parts, which overstates leakage harmlessly elsewhere. At threshold 6 it needs the lanes jointly.
