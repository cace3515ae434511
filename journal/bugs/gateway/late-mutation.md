# A late mutation destroyed a newer write

**Found by** the history tester and the gateway tester (models).

**How it showed.** After a 30 s outage of a gateway's link, a PUT or DELETE got 503, was repeated, and newer contents were stored. TCP then
retransmitted the first request from the closed socket, and it replaced or deleted those contents. A paused gateway did the same with a request whose client
had closed the connection.

**Cause.** A request stayed valid until its upload epoch closed, whether or not anyone still waited for it. The gateway relied on net/http's
background read to cancel a request, which only raced with the mutation.

**Fix.** Each attempt carries a ticket, a value of the leader's counter that the sender held before it last checked that its caller still waits. The leader
refuses a ticket that is older than the start of a conflicting mutation that it has proposed, or that is of another leadership. It checks under the lock that orders
proposals. A live sender repeats the attempt with the refusal's ticket, which reserves its position, so that a distant writer is not starved. The package comment of
`internal/catalog/ordering` has the argument. For a gateway, the check polls the S3 connection for a FIN or reset.

| Rejected | Why |
|---|---|
| A deadline in the request | A cancelled or killed sender gives up before its deadline, and a wrong clock would cause a loss |
| A fence in the sender's next mutation | The later mutation may come from another process |
| A per-key index in the state machine | It needs a record for each deleted key, and protects nothing until an upgrade is ended |
| A reset in place of a close | It does not reach bytes that are already in the network |

**Cost.** One more round trip to the leader for a process's first mutation, after an election, and when another process has changed the key. A sender that dies after
a refusal delays conflicting mutations by 1 s (4 s after a second refusal); for a bucket's settings or the purge of a prefix, those are all of the bucket's. The leader
keeps up to 400,000 marks in memory. Requests and replies have one new optional field; nothing stored changes.

**Not covered.** A client of the third release sends no ticket, and is now refused (`TestLateMutationWithoutTicketDeletesNoNewerWrite`). For an S3 request that reaches the gateway late, see
[bug-retransmitted-s3-request.md](retransmitted-s3-request.md). The poll for macOS and Windows is compiled, but was not run.

**Tests.** `TestLateMutationDoesNotFollowALaterOne` (15 pairs of mutations, each of which fails without the check), `TestAbandonedRequestChangesNothing`,
`TestDistantWriterOfAContendedKeyIsNotStarved` and `TestTable` in `internal/catalog/ordering`.
The simulation has the episode `late-requests`, and its mutation check `ticket-check` removes the fix. The history checker of the simulation and the fault campaign
accepted a late change, and its test said so; both now reject one.
