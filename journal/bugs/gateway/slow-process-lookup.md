# The search for an Arrow process exceeded Arrow's timeout

**Found by** the gateway's developer (a model), who ran `overwrite.sh` of `make interop` on an overloaded machine with about 800 processes.

**Symptom.** In 6 of 12 runs, the first request of a new Arrow process for a key took 5 to 10 s. Arrow gives up after 3 s.

**Cause.** The gateway looked for the owner of a connection from the highest process ID down. After the IDs had wrapped around, it read the descriptors of nearly every process before those of the client.
The first guess was that a new gateway's handshakes with the servers were slow.

**Fix.** The search starts at the ID that the kernel has assigned last. For 27 processes after a wraparound, the first HEAD took 0.01 to 0.07 s, against 0.7 to 2.1 s through the earlier gateway.

**Cost.** None.

**Test.** `TestNewestProcessIsFirstAfterWraparound`.

**Still open.** The search is as long as before for an old process, and for one that the gateway may not inspect. That matters only if the gateway's user has tens of thousands of open descriptors.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
