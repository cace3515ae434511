# A move to a group that became full never ended

**Found by** the disk tester (a model).

**Symptom.** Two servers of a move's target filled. The move stalled, and new files got dimension 40 with every server up.

**Cause.** A move got a new target only if that group was lost or draining. A group with one full and one dead server also counted as a receiver.

**Fix.** A receiver needs 14 servers that are up and not full. A target that has lacked those for the grace period is replaced, if its zone has a receiver.

**Cost.** The segments that had already moved are rebuilt once more.

**Test.** `TestMoveLeavesATargetWithoutSpace`
