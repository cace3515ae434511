# A commit counted the acknowledgements of revoked servers

**Found by** the tester of the operator's tools (a model).

**Symptom.** Two running servers of a group were revoked while a put streamed. The put succeeded at dimension 54, and was unreadable after the loss of a group plus 2.

**Cause.** A revoked server keeps taking shares from a client with the older configuration, and the catalog counted every registered disk.

**Fix.** From catalog format 4 on, a revocation marks its server down, and a server with a revocation counts only while its group reports it as up. A flag that lasts until the next disk was rejected: a replacement may start before the configuration is applied.

**Cost.** Such a put is refused, and written again where its source can be read twice. A replacement that already runs is down in the map until its group's next report. A coordinator that has not yet fetched the configuration can report the server as up once more; a commit in that second treats it like a server that has just died.

**Test.** `TestCommitDoesNotCountRevokedServers`
