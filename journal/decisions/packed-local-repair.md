# Packed local repair

[Lanes](repair-lanes.md) have replaced this. Commit 790e806 has the code and, in `docs/secrecy.md`, the proof.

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

## Cost and roofline

One server of 38 MB on 75 processes, on a busy machine, alternately: 530 (529 to 559) CPU-seconds per GB for the first release, and 266 (238 to 315) now.
That includes the faster entropy source and the idle servers' work. The target was 230.

`BenchmarkJob` has the jobs alone, in CPU-seconds per rebuilt GB, one run each:

| Job size | 128 KiB | 1 MiB | 2 MiB | 4 MiB | Roofline |
|---|---|---|---|---|---|
| Group | 193 | 54 | 45 | 37 | 18 |
| Local, threshold 12 | 329 | 199 | 180 | 173 | 102 |
| Local, threshold 6 | 200 | 81 | 64 | 64 | 31 |

A group's job has a fixed cost of about 0.3 CPU-seconds in messages, so large batches now use jobs of 2 MiB. At 4 MiB a processing node would hold about 190 MB for one job.

A group's rebuild on real processes still costs 88, against a target of 60. A profile of 570 MB just after a start shows where the rest goes, none of which was changed:

| Part of the CPU time | Cause |
|---|---|
| 15% | Page faults on pooled buffers. The role of processing node rotates, so its 30 MB of sums are probably collected between two turns. Summing into the received buffers would avoid about a third |
| 11% | The kernel's task switches and wake-ups |
| 10% | The matrix kernel, with its share of those page faults |
| 9% | Handshakes, which a larger rebuild amortizes |
| 4% | The targets' writes |

In a local job, AES-GCM takes 19%, ChaCha20 13% (it also computes a Poly1305 tag that is discarded), and copies 9%, mostly between the transport and `crypto/tls`.
