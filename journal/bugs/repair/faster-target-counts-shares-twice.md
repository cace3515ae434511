# A move in two zones left a target that had room

**Found by** the core tester (a model), by reading. It was reproduced in the planner only.

**Symptom.** A target with room for 1.5 times the placement had rebuilt most of it. It then counted as overcommitted, and the rebuild started again on another group.

**Cause.** A segment moves only once every target has its shares. Until then, those of the faster target counted both as used and as incoming.

**Fix.** Moves in several zones make a target overcommitted only if it is nearly full. No report says how many bytes of a move a member already stores.

**Cost.** A target of such a move that really lacks room is filled before the move leaves it. The double count remains in the choice of a target for further moves
and in the check of a drain, where it errs towards another group or a refusal.

**Test.** `TestMoveInTwoZonesKeepsItsFasterTarget`.
