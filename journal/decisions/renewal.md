# Renewal as built

## Problem

[The proof](../reviews/renewal-proof.md) and [the formats](new-formats.md#generations) fix what renewal must do. A wrong renewal destroys files, so each choice below takes the form with the fewest states.
[The package's README](../../internal/renewal/README.md) has the result.

## Departures from the design

| Design | Built | Why |
|---|---|---|
| Fingerprints depend on the generation | They do not | A renewed share stays a valid share for the store, the scrub and clients of 0.4.0. Plans name the generation, and the codeword check of each global repair and scrub finds a mixture |
| A catalog record per batch | A decision per segment, written only by a renewal | With extents, 2 PB are 2 million segments and not 250 million. Moves, skips and restores need no special case |
| A `keys-` file per run, copied before erasure | One file of fixed slots | Erasure is one overwrite, and nothing is copied |
| Index entries per ID and generation | One entry, and a row file beside it until the decision | Reads of shares that are not being renewed do not change, nor does recovery of the logs |
| Commands to switch, abandon and adopt | One, for which the leader asks the holders itself | A coordinator cannot cause a wrong decision, and a restore is the ordinary case |
| A decision's number is the restore epoch and log position | A sequence that skips ahead at a restore | It also numbers generations and rounds |
| Rule 13 refuses an older decision | It refuses a decision for another generation | An abandoned batch does not fail the repairs in progress. The member's own latest decision still names what it rebuilds |
| Only the coordinator starts erasure | A holder also looks for its own leftovers | A server that was down would keep an old generation until the next round |

Key blocks alone are rebuilt by a global job. A local one left them unverified, and so kept their server out of the next round.

## Cost

`go run ./test/benchmark/virtual -run Rebuild/extents -server-bytes 100000000 -scenarios idle-renew-keys,idle-renew-rows` models hard disks, with groups of 5 and free computation. For 8 shares of 99 MB per server:

| Round | Time | One server's messages | Its disk is busy for |
|---|---|---|---|
| Keys | 3.4 s | 18 KB | 0.23 s |
| Rows | 8.5 s, or 11.6 MB/s | 207 MB | 1.83 s |

At that rate, 2 PB on 600 servers take 6 days. The scenario `renew-rows`, which gives the latency of reads, has not been run to its end.

## Open

- **Raising k.** `Generation` has the dimension and the shift, and members refuse a plan that sets them.
- **A liar is not named.** Leaving out each slot in turn handles one liar. Two in different slots can stall a placement, which the alert reports.
- **The key table is in memory,** and renewal is refused above 1 million shares per server, which [fill half of it](../reviews/renewal-code.md). A cluster of 2 PB in parts of 0.4.0 must first be rewritten into extents.
- `--servers` selects the placements that the servers have now. `--retired-disks` covers the earlier ones.
- The simulator does not renew, because its oracles read stores without a generation. The fault campaign does with `-renewals`.
