# A rebuild stalled although its zone had room in total

**Found by** the core tester (a model); the [first fix](placement-fits-no-single-group.md) only refused such drains.

**Symptom.** Two groups each have room for most of a lost group's placement. One fills, and the other stays empty.

**Cause.** A move could get another target only by replacing its successor, so the segments that had already moved needed room there too.

**Fix.** If no group has room for the whole placement, and the target is nearly full and has lacked room for the grace period, only the source gets
another successor (`PlacementChange.FormerSuccessor`, catalog format 4). The former one stays as an ordinary placement. `admin drain` also accepted what fits in this way,
which was [undone](split-overfills-fullest-disk.md).

**Why secrecy is unaffected.** For the source's segments this is the change of target that existed before, with the same record of former targets for purges.
For the moved segments nothing changes. Each share index stays in its zone and slot.

A split needs a successor with segments, so a move without progress adds no placements. A successor without any is replaced, once its target has stayed nearly full
for the grace period, and [only if the move could commit](blocked-move-alternates-targets.md).

**Cost.** One more placement per split, and a first target that is left full. The stall remained during an unended upgrade to 0.4.0; [this release has no such mode](../../decisions/one-predecessor.md). The drain's check [now counts](drain-ignores-begun-moves.md) the moves of a lost group.

**Test.** `TestMoveSplitsPlacementBetweenTwoGroups`, `TestRebuildSplitsPlacementThatFitsOnNoSingleGroup`.
