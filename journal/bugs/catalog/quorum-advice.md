# Without a quorum, status omitted every voter that had ever been replaced

**Found by** the fleet tester (a model).

**Symptom.** `status` said that no voter could be started and advised a recovery, although starting five voters was enough.

**Cause.** The advice left out each server whose name has a revocation, and `replace-server` leaves one for ever.

**Fix.** It names those voters too, and adds that a revoked machine needs its replacement. If all voters run but too few servers do, it says to start the servers. There is no cost.

**Test.** `TestQuorumAdviceNamesAVoterThatWasOnceReplaced`.

**Later.** With a quorum of voters, 43 servers and no lease, the advice named the caller's network and the dead voters. It now says that any server helps (`TestAdviceNamesTheServersWhenOnlyTheLeaseIsMissing`).
The refusal itself has no fix: the 32 silent servers and 14 restarted ones could have been the 46 of a recovery. It is among the manual's limits.
