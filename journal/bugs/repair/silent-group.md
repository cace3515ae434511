# A running group stayed down

**Found by** the operator tester and the core tester (models). A wiped group whose installed configuration named only removed peers was never rebuilt.
A coordinator that could reach only its own group kept its role, so all of the group's placements moved away.

**Cause.** All contact began at the coordinator. Nobody sent a configuration, and a failed report had no consequence.

**Fix.** The leader asks each server of a silent group to call it back, and sends it a newer configuration and lineage. A member names that call in its heartbeat.
A coordinator that still cannot report 3 s later ranks behind all other slots until it reaches that server. Rejected: leaving the role after any failed report,
which would rotate every group's coordinator during an outage of the catalog.

**Cost.** 15 calls a second from the leader for each group that is down. One method and one field, which the third release ignores.

**Limit.** The leader refuses a server whose certificate is from a retired CA. If that server also knows no running peer, it needs a current `cluster.signed`.

**Tests.** `test/catalog/silent_group_test.go`.
