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

`go run ./test/benchmark/virtual -run Rebuild/extents -server-bytes 100000000 -scenarios idle-renew-rows,renew-rows,renew-rows,renew-rows` models hard disks, with groups of 5, 20 ms between zones
and free computation. Each server has the shares of four files of 1 GB, in one placement. The clients' ranges take 30% of the disks' time.

| Renewal of rows | Rate per server | Read p99 before, and during it | Ratio; the target is 1.2 |
|---|---|---|---|
| Without clients | 9.1 MB/s | | |
| With clients, 4 runs of about 500 reads | 7.7, 8.9, 9.0, 9.0 MB/s | 63 and 71, 66 and 71, 59 and 82, 56 and 79 ms | 1.13, 1.08, **1.39, 1.41** |

So the target is missed, by a mean of 1.25. The median stays at 48 to 50 ms. At 9 MB/s, the 6 TB per server of 2 PB on 600 servers take 8 days, if links and processors keep up.

The cost of keys does not depend on a segment's size. `-run Rebuild/parts -server-bytes 103000000 -scenarios idle-renew-keys,idle-renew-keys,idle-renew-keys` has 515 segments, and a file of 1 GB has two.

| Per server and file of 1 GB; the target is 0.1% | Messages | Disk time |
|---|---|---|
| Rows | 52 MB | 490 ms |
| Keys, first round, which overwrites the block in each share | 2.0 KB, or 0.004% | 7.5 ms, or **1.5%** |
| Keys, later rounds | 2.1 KB, or 0.004% | 0.8 ms, or **0.17%** |

## The schedule stays off

`-renewals` adds rounds to [the simulation](../../test/simulation/README.md), whose counts of shares are then by generation. 37 seeds with drawn episodes on 5 groups, 6 of `move` on 10 and 10 of `takeover` passed, and
seed 1 finds a server that replaces the parent when it stores the child. Two earlier failures were the oracle's: it took a slot's holder from the spare's own map, which is seconds behind, and it did not allow for the stall below.

`test/renewal/combinations_test.go` has copies and moves, a takeover with the primary's return, and an upgrade that has not ended. These passed at once. The default did not change, for these reasons:

| Reason | Evidence |
|---|---|
| Few seeds | The other episodes have had [2,000](simulation.md#seeds-1-to-2000). No seed combines renewal with liars |
| A client of 0.4.0 reports corruption during a switch | On a local cluster, its `get -r` of 20 files ran 41 times across 4 rounds. One run failed for all 20 with "no subset of 75 shares is authentic". None returned wrong bytes |
| The first round would meet those clients | The interval counts from the catalog's start, so the round begins at `end-upgrade`, which precedes the upgrade of clients |
| It would stall on some healthy clusters | Above 1 million shares per server, and for one scrub interval after a repair from rank k, whose shares are unverified. A seed with the durations of production showed the latter |

A default needs a search of some hundred seeds, and a first round that waits for the labs' upgrade.

## Open

- **Raising k.** `Generation` has the dimension and the shift, and members refuse a plan that sets them.
- **A liar is not named.** Leaving out each slot in turn handles one liar. Two in different slots can stall a placement, which the alert reports.
- **The key table is in memory,** and renewal is refused above 1 million shares per server, which [fill half of it](../reviews/renewal-code.md). A cluster of 2 PB in parts of 0.4.0 must first be rewritten into extents.
- `--servers` selects the placements that the servers have now. `--retired-disks` covers the earlier ones.
