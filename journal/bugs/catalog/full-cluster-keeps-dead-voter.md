# A full cluster replaced no dead voter

**Found by** a developer (a model), by reading.

**Symptom.** With every server inside its reserve, a killed voter was still a voter after 45 s, so a group plus 2 would have cost the quorum. After the fix, real processes replaced it in 4 s.

**Cause.** The planner left out every full server, although the reserve exists for the catalog.

**Fix.** A server reports its free space above half of its reserve. If no other server can take over, a full one does, provided that this space is twice the leader's tables plus its logs.
Taking any full server was rejected: a catalog that does not fit would use up the reserve of one candidate after another, and deletions need it.

**Cost.** One optional field in heartbeats and reports. The cluster passes through 12 voters, and keeps them if the dead voter's zone had no room at that moment.

**Limit.** The default reserve of 1 GiB takes a catalog of about 230 MB, or a million files. A larger one needs a larger `reserved_space`.

**Test.** `TestFullClusterReplacesADeadVoterIfTheCatalogFits`, `TestFullServersBecomeVotersOnlyIfNoOthersCan`
