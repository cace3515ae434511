# A move fills one group and stalls beside an empty one

**Found by** the core tester (a model).

**Symptom.** Two empty groups each had room for 80% of a placement. A drain was accepted and never ended. After the loss of the source, some files stayed at a margin of 3.

**Cause.** A placement moves whole, but the drain's check summed the receivers' space.

**Fix.** The check assigns each placement, largest first, to the receiver with the most room, and refuses if one does not fit.

**Later.** From catalog format 4, a move [splits the placement](rebuild-does-not-split-placement.md), also for a lost group.

**Cost.** A new refusal. The check is greedy, so in a tight zone it can differ from the assignment that the catalog makes.

**Test.** `TestDrainRefusesPlacementThatFitsOnNoSingleGroup`.
