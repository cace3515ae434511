# The planner chose a wiped source, or a group with one full disk

**Found by** a developer (a model), by reading, during the fixes for [a returning source](move-does-not-return.md) and
[one small disk](rebalance-onto-one-small-disk.md). Both were reproduced in the planner only.

**Symptom.** A move left a full target for its wiped source, which lacked room, although another group had room. A new placement got a group
with one nearly full disk, so its files would have 74 shares.

**Cause.** A source was credited with every share of its placement. New placements ignored the fullest member.

**Fix.** A move prefers a group that has room if it is credited only with the placements that its survey has found complete. A new placement prefers groups without a nearly full member.
Both are preferences: a source that lacks a few segments looks like a wiped one, and a zone may have no other group.

**Cost.** A source that missed some writes may be passed over, which rebuilds more.

**Open.** A wiped source is still chosen if no other group has room for the whole placement, although a split might fit (`TestKnownBugMoveReturnsToWipedSourceWithoutRoom`).
No fix was attempted: the survey reports no missing bytes, so a refusal would also hit a source that missed one write, and restore [the earlier stall](move-does-not-return.md).

**Not a bug.** A small disk that still has room does not keep its group out of new placements. A new placement is empty, so there is no size to compare, and any disk can fill later.
Puts then skip that server under the write rule, and `status` and `doctor` name it, as the manual says of every full disk.

**Test.** `TestMovePrefersGroupWithRoomToWipedSource`, `TestNewPlacementAvoidsGroupWithOneNearlyFullDisk`.

**Closed.** Surveys now report the missing bytes (`TestMoveReturnsToItsSourceOnlyIfThatHasTheSharesOrTheRoom`).
