# A drain that relied on a split did not end

**Found by** the tester of [the split](rebuild-does-not-split-placement.md) (a model), on real processes. It was a regression.

**Symptom.** Each of two receivers had one small disk. `admin drain` was accepted, and all segments moved to the first. Its small disk lacked 3 of 12 shares, so the source kept them and the drain failed.

**Cause.** The check added up the room of each receiver's fullest server. A move continues until a second server is full, and only then splits.

**Fix.** The check no longer counts on a split, as before that change. Disks never fill at exactly the same time, so no bound on their difference would do.

**Cost.** A drain is refused again if its zone has room only in total.

**Open.** A rebuild, or a drain that has begun, still overfills the fullest server of a target (`TestKnownBugMoveOverfillsTheFullestServerOfItsTarget`).
No fix was attempted: the move would have to stop at the first full server, which delays the return of 14 shares for the sake of the last one.

**Test.** `TestDrainDoesNotRelyOnASplit`.

**Closed.** The target's fullest server now decides every move (`TestMoveLeavesATargetWhoseFullestServerHasNoRoom`).
