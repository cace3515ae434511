# Status called the margin unknown after an election

**Symptom.** After a change of leader, `status` said "critical; the safety margin is unknown" on a healthy cluster of 990 servers. On a small one it said "degraded".

**Cause.** The margin comes from the groups' surveys. Status took them from the leader, and a new one has none until each coordinator has found it.

**Fix.** Status asks every server anyway, so a coordinator now includes its report. That counts while the leader has no recent one and the map has the coordinator up. It was not measured again at 990 servers.

**Test.** `TestStatusStaysHealthyWhileANewLeaderLacksReports`.
