# Review of the code and the changed tests for extents and lanes

A model that wrote none of the changes read 9dc0198a against 5100ab7. No person has checked it. It ran single tests, and no mutant, campaign or full audit. It found no leak and no loss.

## Changed tests

It read every modified or deleted test and harness. Of `test/benchmark` it read only the models of disks and delays, and their build.

| Weakened | Correction |
|---|---|
| `TestLocalRepairTraffic` had a share of twice the length, at the same tolerance | Restored; it passes |
| The audit repeated a job after any `NotFound`, which includes a helper's missing share | Only after an expired job |
| `copies-onto-source` accepted any 503 for the PUT that races a copy | Only if the copy succeeded, and the key then has its contents |
| `TestIdleUploadIsKeptUntilItsClientCrashes` lost the only assertion on the report's `IncompleteBytes` | `TestIncompleteShareCountsAsStoredUntilItExpires` |

| Accepted | Reason |
|---|---|
| `TestRebuildLeavesTheLinksQueueShort` rebuilds 20 MB in place of 10 | At 10 MB the rebuild ends 2 s after the measurement, and the later steps need it to run. No bound changed. In those 2 s, `status` blamed the participants and not the link |
| The audit exempts signatures of names, and IDs of parts | It recomputes each from the recorded seed or from fields that it still checks |
| The audit's lanes have 122 columns in place of 203, and 256 in place of 384 in forged jobs | The regression refuses too few columns. The numbers of repairs in the campaigns are unchanged |
| No adversary sees every blinded data symbol | Lanes give up that property, and the threat model says so |
| Four mutants of packed repair and of the extractor's threshold are gone | Their code is gone. Each of the 11 that the proof lists has a mutant |
| The tests of packing, threshold 6, the spool and the disk's pacer are gone | So are the mechanisms. The disk queue's tests bound the yielding and repair's minimum. An urgent job no longer gets more of a disk |
| `TestLyingRelaySuspendsRelays` counts only attempts as a relay | The liar can now be drawn as a dealer. The expected counts are the same |
| The test of shared syncs gives each lookup its own person | Otherwise they are repetitions, which wait for no sync. That is a weaker, documented promise, with its own test |
| `TestLies`, changed after 9dc0198a, expects right bytes and no refusal under swapped parts | The manifest is sealed. For the earlier format, `TestLyingCatalogYieldsNoBytes` and `TestFalsePageYieldsNoBytes` swap parts and expect a refusal |

No test now runs a repair at threshold 6. The fault campaign and the simulation no longer run forwarded sums, which remain for upgrades.

## The rules of [the proof of lanes](lanes-proof.md#rules)

| Rule | Where it holds |
|---|---|
| 1 | `resolveIndexes`, `resolveMembers`, `checkStoredShare`. An extent may be longer than the plan says; the store refuses a partial block before it reads, so such a plan drops no share |
| 2 | The hash covers the whole plan. Senders and receivers take a lane from the position in `Processors` |
| 3, 4, 5 | `validateOneWordPerServer`, `validateProcessors`, `resolveLanes`. Every participant runs them, with or without a share |
| 6 | `validateItems`. Local jobs use the ordered key pad. Key blocks travel with lane 0, but under that pad alone |
| 7 | `dealWords`, and one mailbox per kind and sender |
| 8, 9 | `allocateRanges` clears the padding. `inbox.wait` returns only complete inboxes |
| 10 | `hasParityTarget` compares the targets with a whole zone |
| 11 | An outcome carries only masked projections |
| 12 | `resolveMaskDealers`. Rule 3 makes dealers and collectors distinct |

A plan without collectors is refused once the upgrade has ended. Before, its form depends only on the plan, so two participants cannot read it differently.

**Spares.** A spare's name has no share index, so it can have no role. `RequireServer` refuses it, and the transport does not dial it. Two machines with one ID can both run a role, which is a repeated plan.
A run has one commitment per member, so only one of them can answer under its mask. The claims and their registry were not read.

**A wrong guess.** A job for rows that its target has seemed to close the writer's open share, so that any server could break uploads. `admitWrite` returns earlier; `TestRepairOfStoredRowsLeavesTheShareOpen` now shows that.
A job that does extend a lagging share closes it, whoever coordinates.

## Files repaired at threshold 6

[The finer count](../decisions/repair-lanes.md#files-repaired-at-threshold-6) holds. Step 4 also needs that two different words stay independent once the exposed ones are fixed.
Lemma 1 gives that for n >= 2, and n + 3 slots on 2n ends need n >= 3. The proof of 790e806 that it extends was not derived again.

## ChaCha20 with AVX-512

Each draw of at most 1 MiB has a new key. The counters are 0 to 15, rise by 16, and continue across calls and into the last, partial group, so no block repeats or wraps.
The state, that last group and all 32 registers are cleared. A signal can still copy the registers to its stack, as with any cipher in Go. The test against `x/crypto` ran on a CPU with AVX-512 and passed; it skips on others.

## Nonces of extents

A row's nonce is its index in the extent. `AddPiece` assigns rows from a counter that only rises, and `EncodeRun` refuses a second call for a run. A resent message has the same bytes.
Uncommitted pieces are encoded again only into a new extent, whose encoder draws a new key.
