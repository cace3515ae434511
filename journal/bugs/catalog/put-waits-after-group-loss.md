# Puts were refused for 8 s after the loss of a group plus 2

**Found by** [the fourteenth promise check](../../reviews/promise-check-3.md) (a model).

**Symptom.** Puts with a timeout of 8 s failed once, where the manual states about 5 s. In virtual time, 11 of 12 losses of the leader's group plus 2 servers delayed a put by 5.9 to 7.0 s. After the first fix below, one of 12 power losses took 8.3 s.

**Cause.** There were two. A new leader gave every group 5 s from its election to report. And the urgent change of voters could draw one of the two lost servers, which the map still showed as up,
and then waited 5 s for its join to time out.

**Fix.** A new leader marks a group as down after 3 s if it has not reported and none of its servers answers the lease's requests. An urgent change ends as soon as the map shows one of its joining servers as down.
A put now ends about 4 s after the election. Rejected: a shorter timeout for all groups or for joins, which under overload would lower the dimension of writes or end their wait for voters.

**Cost.** A group that is unreachable just after an election is marked as down 2 s earlier.

**Test.** `TestPutWaitsAboutFiveSecondsWhenTheLostGroupHeldTheLeader` and `TestPutDoesNotWaitForTheJoinOfALostServer`
