# An `operate` grant could pause repair for ever

**Found by** a reader of the manual (a model).

**Symptom.** A forgotten or hostile pause left lost shares lost, until further failures destroyed files.

**Cause.** A pause had no end.

**Fix.** From catalog format 4, the pauses of callers who are no administrators share a budget of 24 hours of catalog time, which returns at a third of that rate. A timeout per pause was rejected,
because a repetition would renew it.

A low rate limit or a maintenance mark can do the same harm. Both were promised to `operate` without an end, and a hostile one is the same request as one for a slow link or a long repair of a data center.
This stayed open at first: the budget of pauses would end every legitimate limit after a day, and move a whole group during a planned outage. A minimum rate would have to depend on the link.
`doctor` names a late rebuild, and the audit log names the caller.

**Cost.** Two counters. A longer pause needs an administrator.

**Later.** A low rate and a maintenance mark delayed repair just as long, and so did a drain of a zone's only other group. From format 5 on, a lower rate and each group's mark have budgets like
that of pauses. One shared budget would have stopped a maintenance that goes through 40 groups. A dead group's placements move to a draining group if the zone has no active one.

**Test.** `internal/catalog/state/repair_delays_test.go` and `TestLostGroupMovesToADrainingGroupIfItsZoneHasNoOther`.
