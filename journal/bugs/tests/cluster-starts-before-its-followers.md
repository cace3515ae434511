# A test's cluster could start before its followers served

**Found by** a developer (a model): `TestVoterRefusesQueriesBeyondItsBoundAndServesOtherCallers` failed 1 of 23 runs at its first query, with "not the catalog leader".

**Cause.** `clustertest.Start` waited for the leader and the servers. In 2 of 20 starts, a follower then refused queries for a further 30 to 70 ms. Any test that calls one voter at once could fail.

**Fix.** `Start` also waits until every voter serves. No assertion changed.
