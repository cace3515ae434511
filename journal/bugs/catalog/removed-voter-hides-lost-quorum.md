# A removed voter made a lost quorum look like a partition

**Found by** the author of the browser tests (a model).

**Symptom.** A zone returned from a partition, and three other zones were then killed. 30 s later `status` still said that the catalog cannot be reached from here, which advises against a recovery.

**Cause.** A member that has applied its own removal starts no election, so it keeps its last leader. So does a learner. `status` took that as evidence of a running catalog.

**Fix.** Only a voter says that it has a leader.

**Cost.** None. Servers of earlier releases still make the claim.

**Test.** `TestPartitionAndOutageShowDifferently`, which failed in 3 of 3 runs before.
