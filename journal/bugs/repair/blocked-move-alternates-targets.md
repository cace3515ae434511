# A blocked move alternated between two targets

**Found by** the tester of [the split](rebuild-does-not-split-placement.md) (a model), on real processes. It was a regression.

**Symptom.** A drain needed a split while two servers of another zone were down. It filled one target, left it after the grace period, filled the other, and so on.

**Cause.** A successor without segments was replaced once its target stayed nearly full. That assumed a target full of other data. Here the write rule blocked every commit,
so the target held the move's own shares, and had room again once it was replaced.

**Fix.** That replacement, and a split (for which new writes looked like progress), need new groups on which a segment could commit: their live servers satisfy the rule for moves, and each zone that moves has a group with room.

**Cost.** The move stays on its full target until those servers return.

**Test.** `TestBlockedMoveKeepsItsTarget`.
