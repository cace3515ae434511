# On slow disks no voter was ever replaced

**Found by** seed 10 of the fault campaign, on a real disk that other work saturated.

**Symptom.** Four voters were wiped. For 2.5 minutes every rejoin and every replacement failed. The next fault stopped two of the other six, and the catalog had no quorum. No write was lost.

**Causes.**

| Cause | Fix |
|---|---|
| The leader waited 5 s for an invited server to create its database, and each invitation creates it anew | The timeout is twice the duration of the last invitation that succeeded or timed out, from 5 s to a minute |
| A rejoin of several servers failed at the first that was still busy, and had just made the others busy again. So the single attempts that followed all failed at once | After a failure, the rounds have only single attempts until one round has no failure |
| A new member's 10 s without a leader began before its database was created, so it could remove itself at once | They begin afterwards |

Rejected: answering a repeated invitation with the existing empty member. Two catalogs could then lead one member ID, and it would not help a replacement, which draws other servers each time.

**Cost.** After a timeout, the next invitation of an unreachable server takes twice as long to fail.

**Tests.** `TestEmptyVotersRejoinDespiteSlowDatabaseCreation` and `TestVoterIsReplacedDespiteSlowDatabaseCreation`, which both failed before.
