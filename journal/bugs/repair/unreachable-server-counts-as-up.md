# A server behind an inbound firewall reported itself up

**Found by** a tester (a model).

**Symptom.** No spare took over, and in slot 0 the group's repair stopped. A primary that returned in this state took the slot from its working spare. A whole group behind a firewall stayed up too.

**Cause.** A server that nobody polls becomes a coordinator, and a coordinator counted itself as up without a connection. Its polls also said nothing about callers outside the group.

**Fix.** Witnesses call the server (`membership/reachability.go`): members connect back to their coordinator, and voters of other groups call the servers that the leader's own census does not reach.
A majority of at least two decides, and a voter counts only if it reaches a random third server promptly, because voters are overloaded together. The same checks find a coordinator that cannot connect outwards, which replaces the earlier rule for that case and needs no silent period. The leader connects back to each standby.
Rejected: letting the leader alone mark servers down, because its own firewall would then take down the cluster.

**Cost.** One TCP connection without TLS per group every 2 s, and one per report of a standby. Detection takes about 8 s, or 15 s if the group itself is admitted.

**What remains.** A server in the leader's own group that admits only that group stays up until the leader changes. A firewall that keeps established connections hides a server that is no coordinator.

**Tests.** `test/catalog/firewall_test.go`, `TestIsolatedCoordinatorBesideTwoVotersIsReplaced`
