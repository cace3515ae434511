# A dead group never moved while 2 servers of another group were down

**Found by** the fleet tester (a model).

**Symptom.** The new group had rebuilt its shares, but reads kept using the dead one. After 3 more losses they were refused, although 70 shares existed.

**Cause.** A move committed only under the write rule, which a group with 13 shares never satisfies.

**Fix.** From catalog format 4 on, a move also commits if it replaces a group with fewer than 14 live servers, each added group holds its full rank, and the destination has rank k. The source still keeps its shares until it has compared them.

**Cost.** None.

**Test.** `TestDeadGroupMovesWhileTwoServersOfAnotherAreDown`
