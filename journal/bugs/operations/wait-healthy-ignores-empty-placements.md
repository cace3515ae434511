# wait-healthy passed while servers were down

**Found by** the fleet tester (a model).

**Symptom.** On a cluster without files it exited with 0, although 24 servers were down and writes were refused.

**Cause.** It counted only segments that lack shares.

**Fix.** It also requires every server of every placement to be up, and writes to be accepted.

**Cost.** None.

**Test.** `TestChecksCountPlacementsWithoutFiles`
