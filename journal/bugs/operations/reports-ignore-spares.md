# `status`, `can-stop` and the dashboard ignored spares

**Found by** a tester (a model).

**Symptom.** Without a quorum, `status` counted serving spares as down. `can-stop g03x00` said that the spare is not in the cluster. The dashboard showed a dead machine as green once its spare served,
found no other spare, omitted standbys and a running renewal, and kept the count of spares of an outdated report.

**Cause.** Only the catalog's map told a client which spare to dial. Targets were resolved among servers. The page had no element for a spare.

**Fix.** Each server names the holders of its group, and a report without a catalog inspects those. A spare as a target stands for the slot that it holds. The page has a tile for each spare.

**Cost.** One optional field. Without a quorum, a group of release 0.5.0 still shows its spare's slot as down, and spares that hold no slot are `unknown`.

**Tests.** `TestStatusFindsAServingSpareWithoutAQuorum`, `TestCanStopAcceptsSpares`, `TestSparesStandbysAndRenewalAreShown`
