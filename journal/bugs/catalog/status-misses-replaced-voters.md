# `status` never found a catalog whose initial voters had lost power

**Found by** a tester (a model).

**Symptom.** `status` said that the catalog could not be reached, while `ls` and `put` worked after 9 s.

**Cause.** A call asked other servers for the lineage only after it had tried all 10 voters, with growing delays. Dials to machines without power do not fail, so that took longer than the 5 s of `status`.

**Fix.** After 500 ms without a reply or a connection, a call asks 4 random servers, and starts again with the voters that they name. That adds no request to voters that are overloaded.

**Cost.** Up to 4 connections for a client whose first dials are slow.

**Test.** `TestNewClientFindsTheCatalogAtOnceAfterItsInitialVotersHaveLostPower`
