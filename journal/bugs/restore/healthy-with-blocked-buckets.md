# `status` said healthy while a restore blocked a bucket

**Found by** the third operator tester (a model).

**Symptom.** `status --check` exited with 0, and `get` with 4.

**Cause.** The verdict ignored the blocked buckets.

**Fix.** The state is `critical`, and names them and the next step. `wait-healthy` still concerns only shares.

**Cost.** None.

**Test.** `TestRestoreBlocksReadsAndPurgesOfBucketWithLostCommits`.
