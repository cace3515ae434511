# Voters without a lease served the map

**Found by** a developer (a model), by reading.

**Symptom.** A server that restarted in a group that was cut off took its map from that group's two voters, and then served labs with a configuration of any age.

**Cause.** `handleMap` checked the restart gate, but not the lease.

**Fix.** Without a lease a voter marks its map as cached, as any other server does.

**Cost.** A server that starts while the catalog has no lease waits for it.

**Test.** `TestRestartedServerTakesNoMapFromVotersWithoutALease`
