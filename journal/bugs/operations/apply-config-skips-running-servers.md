# apply-config reported running servers as silent

**Found by** the fleet tester (a model).

**Symptom.** The end of a CA rotation printed "in force on 8 of 75 servers", and did not wait for the others.

**Cause.** One failed inspection dropped a server, and that inspection fell into the dial backoff after its connection was closed.

**Fix.** A server that answered before the change, and is not revoked by it, is retried for 10 s.

**Cost.** The command takes up to 10 s longer if a server dies during it.

**Test.** `TestApplyConfigWaitsForAServerThatReconnects`
