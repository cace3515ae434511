# Of two conflicting catalogs, one kept serving

**Found by** `TestRecoveriesOnBothSidesOfAPartitionStopBothCatalogs`, which began to fail when new log entries gave the two catalogs different indexes.

**Symptom.** Two forced recoveries with one count ran on both sides of a partition. After it healed, only the catalog with the lower index stopped.

**Cause.** A server that knows a conflict keeps its own lineage as the current one. It refused the exchange of an asker with a higher index, as it does for a lineage that it cannot verify. So that asker never received the other chain.

**Fix.** A server with a conflict answers, and its answer carries both chains.
