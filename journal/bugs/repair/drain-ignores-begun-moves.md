# A drain was accepted with the room that a rebuild needed

**Found by** a developer (a model), by reading, during [another fix](rebuild-does-not-split-placement.md).

**Symptom.** While a lost group's placements moved, `admin drain` of another group in the zone passed, although the receivers had room for only one of the two.

**Cause.** The check counted only the placements of draining groups.

**Fix.** It also counts each placement that is moving away from a group that is no receiver. A move between two receivers frees what it takes.

**Cost.** A new refusal. A group within its grace period has no moves yet, and is not counted.

**Test.** `TestDrainCountsUnfinishedMovesOfALostGroup`.
