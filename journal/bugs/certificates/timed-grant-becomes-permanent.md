# A temporary grant that ended during `set-grants` became permanent

**Found by** a tester (a model), before the release, in 2 of 2 runs of a loop of `set-grants --add` across the ends of 40 grants.

**Cause.** The command built the new list from the grants at one reading of the clock. `ChangeGrants` compared it with those at a second reading,
so a grant that ended in between counted as gained.

**Fix.** The command reads the clock once, and passes that instant to `ChangeGrants`.

**Test.** `TestGrantThatEndsDuringAChangeIsNotGained`.
