# A client's watches filled its connection, and starved its other watches

**Found by** a developer (a model), who repeated `TestWatchesBeyondTheMemoryOfTheVotersAreOnlyDelayed` with a randomized scheduler.

**Symptom.** In 1 of 14 runs, 147 watches of one client got no change for over a minute. Four more runs exceeded the documented delay of 15 s.

**Cause.** A lab's waiting watches may hold a quarter of a voter's request memory, but one connection only 13/64. A client that reached a voter first filled its connection with them. The transport then refused
every further request of that connection, also the polls of watches without a slot. A watch that had its change took its slot again at once.

**Fix.** A request gets no waiter slot while its connection holds over three quarters of its limit.

**Cost.** With the default `memory_limit`, one client holds about 2,500 watches without a delay, where it had 3,300.

**Test.** `TestWatchesLeaveMemoryForTheOtherRequestsOfTheirConnection`.
