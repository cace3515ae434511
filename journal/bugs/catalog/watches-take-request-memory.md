# Idle watches took the voters' request memory

**Found by** a tester (a model).

**Symptom.** With 9,000 watches and `memory_limit = 128MB`, voters refused probes and share writes, counted as down, and stalled repair.

**Cause.** A watch holds 32 KiB for 20 s, and their limit was up to 19 times what the memory holds. Labs could also take 7/8 of that memory, while repair was refused above 6/8.

**Fix.** Held watches get a third of the memory. A further one is read once, and refused only if it would have to wait; its client pauses and asks again.
Separately, labs now stop at 13/16, and repair has a reserve up to 14/16, so no other kind of request can starve it either.

**Cost.** Beyond about 12,000 watches at the default limit, a change arrives up to 15 s later. Holding a watch without a goroutine would raise that number, and was not built.

**What remains.** A client of 0.5.0 whose watch is refused polls twice a second, within the bounded queue of queries.

**Tests.** `TestWatchesBeyondTheMemoryOfTheVotersAreOnlyDelayed`, `TestOverloadIsRefusedAndServersKeepReserve`
