# A store was tied to no cluster, catalog or directory

**Found by** the disk tester (a model), in three forms. Servers erased another cluster's directory. They erased their own shares after
the voters had bootstrapped an empty catalog. They acknowledged writes into a `data/` that had been replaced by a copy.

**Cause.** The markers named only the server. Every bootstrapped catalog has the ID 1 and starts at epoch 1, so registered shares looked like
abandoned writes. `CheckDirectory` tested only that a name exists.

**Fix.**

- The marker `cluster-ID` is created if absent, and refuses another cluster.
- A leader creates no empty catalog while a server answers that it holds shares, or while fewer answer than a cold start needs. This needs no format.
- For servers that are unreachable then, catalog format 4 has `Map.Origin`, and the store the marker `origin-NUMBER`. Each request for statements
  names the origin, because a running server keeps its cached map. A server that sees another origin counts as failed.
- A store that cannot prove its catalog has only its newly written shares excluded. The others go through the quarantine.
- The store compares the inodes of its directory and lock file twice a second, and that of the active log before each acknowledgement.

Rejected: a first epoch from the clock, which bundles of an earlier release would not get; and an exit at a wrong origin, because a restore needs running servers.

**Cost.** One `stat` per batch. A bootstrap needs 46 of 75 servers, and waits up to 3 s for silent servers. Two markers, a field of the map, two request fields and one method, all of
which the third release ignores. Until the upgrade is ended, a write that was abandoned before a restart of its server keeps its space for the quarantine's 7 days.

**Limits.** A directory of an earlier release names no cluster, so the first one adopts it; unknown shares are then quarantined.

**Tests.** `test/disks/owner_test.go`, and `replaced_test.go` in the store.
