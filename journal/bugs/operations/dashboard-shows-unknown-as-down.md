# The dashboard showed unknown servers as down

**Found by** the browser tester (a model).

**Symptom.** Behind a partition, 120 running servers were "down", and "Stored" was a fifth of the truth. With three zones killed, the badge blamed this machine's network. An expired certificate "expires within 30 days", and without a quorum the catalog's margin was 0.

**Cause.** The report kept unconfirmed outages to itself, and a group that refused every connection counted as silent.

**Fix.** The page shows such servers, and the sums that lack them, as unknown. A refused connection counts as an answer of the machine. Expired certificates have their own finding, and the margin is null.

**Cost.** A firewall that rejects connections looks like an outage. `recover-catalog` still needs more than half of the servers.

**Test.** `TestUnreachableServersAreUnknown` and `TestPartitionAndOutageShowDifferently` in a browser, `TestRefusedConnectionsAreAnOutage`, `TestExpiredCertificateIsCalledExpired`
