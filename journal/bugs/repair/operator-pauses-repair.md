# An `operate` grant could pause repair for ever

**Found by** a reader of the manual (a model).

**Symptom.** A forgotten or hostile pause left lost shares lost, until further failures destroyed files.

**Cause.** A pause had no end.

**Fix.** From catalog format 4, the pauses of callers who are no administrators share a budget of 24 hours of catalog time, which returns at a third of that rate. A timeout per pause was rejected,
because a repetition would renew it.

A low rate limit or a maintenance mark can do the same harm. Both are promised to `operate` without an end, and a hostile one is the same request as one for a slow link or a long repair of a data center.
This stays open. The budget of pauses would end every legitimate limit after a day, and move a whole group during a planned outage. A minimum rate would have to depend on the link.
`doctor` names a late rebuild, and the audit log names the caller.

**Cost.** Two counters. A longer pause needs an administrator.

**Test.** `TestOperatorCannotPauseRepairIndefinitely`. `TestKnownBugOperatorDelaysRepairIndefinitely` shows what is open.
