# A restore blocked an unchanged bucket, and blamed the voters

**Found by** the second operator tester (a model).

**Symptom.** In 1 of 2 runs, a bucket without a change after the backup stayed blocked. A blocked read said that the catalog did not answer.

**Cause.** A retention ended during the survey. The catalog forgets a dead segment, so until the server had read the dead log, its share looked like a lost commit.

**Fix.** A server looks for such shares in the unread part of the dead log. A client reports the refusal of a blocked bucket as it is.

**Cost.** One more query per batch with protected shares.

**Test.** `TestSegmentThatDiesDuringSweepIsNoLostCommit`, `TestRestoreBlocksReadsAndPurgesOfBucketWithLostCommits`.
