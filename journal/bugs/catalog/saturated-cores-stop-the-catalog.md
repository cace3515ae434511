# Saturated cores stopped the catalog and changed its leader

**Found by** a tester (a model), and reproduced with ten voters on two cores. At 1.4 times their capacity the goodput fell to a quarter, and at twice that capacity to 3%. Repair's queries timed out.

**Cause.** Raft and the state machine waited behind the requests of all labs, in Go's scheduler and for Raft's mutex. Slow answers made the clients fall back, hedge and dial again, which multiplied the load.

**Fix.** A voter measures the wait of labs' requests. While it is long, they yield to other work, clients ask for a permit before each operation, and late requests are refused.
[The decision](../../decisions/catalog-overload.md#saturated-cores-with-real-processes) has the measurements, the cost and what remains.

**Tests.** `TestTwiceTheCapacityOfTheCoresKeepsTheLeaderAndServesServers`, in which the leader changes and a server's query takes 33 s without the fix, and those of `catalog/backlog`. The model has no Go scheduler, so only the benchmark shows the turns.
