# A probe added shares of different generations

**Found by** a tester (a model), who saw `status` overstate a margin during a renewal.

**Cause.** A server answers a probe for its own decision if that is higher than the request's, and said only that it had done so for some segment. Every caller but the restore added its shares to those of the older generation.

**Fix.** The answer names that decision for each segment. `ProbeServers` returns the holders of one generation. If the servers are split, it asks once more for the newer one, which the others may hold too.

**Cost.** A second probe in the moment between a decision and its arrival at all servers.

**Remains.** Servers of 0.5.0 name no decision, so their shares still count for the requested one.

**Test.** `TestProbeCountsTheHoldersOfOneGeneration`
