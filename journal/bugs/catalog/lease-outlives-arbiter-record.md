# A lease could outlive the arbiter record that should have ended it

**Found by** a developer (a model), by reading. It was never reproduced.

**Cause.** A voter with an old record counts the servers that lack the joint one, which are one too few for a lease. While its lease lasts it also counts restarted servers.
So one server that forgot the joint record within those 10 s kept the lease alive, and a recovery among the new arbiters need not have reached it.

**Fix.** The outgoing groups leave only after a second census, 11 s later, that counts the servers which had the joint record in the first and have not restarted. Every older lease has then ended, as for a recovery.

**Cost.** A change of the arbiters, and so a drain, takes 11 s longer.

**Tests.** `TestArbitersFollowInstalledAndDrainedGroups` checks the delay. No test produces the two catalogs.
