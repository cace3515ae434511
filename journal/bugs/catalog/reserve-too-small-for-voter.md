# A full cluster with a large catalog replaced no dead voter

**Found by** a developer (a model), by reading, as [a limit of the earlier fix](full-cluster-keeps-dead-voter.md).

**Cause.** The default reserve of 1 GiB holds a voter only up to a million files.

**Fix.** The leader publishes the space that a voter needs in the map (format 6), and each server's default reserve includes twice that, so the catalog can still grow after the servers are full.
A larger constant was rejected: it would make small disks full at once, and still be a limit.

**Cost.** About 20 GB per server for 20 million files, or 0.4% of Tinmoor's disks.

**What remains.** A cluster that was full before its upgrade gets the room only as files are deleted. An explicit `reserved_space` does not grow.

**Test.** `TestFullClusterWithALargeCatalogReplacesADeadVoterAtDefaultSettings`
