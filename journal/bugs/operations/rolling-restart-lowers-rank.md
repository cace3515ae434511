# A rolling restart lowered the rank of files

**Found by** the fleet tester (a model).

**Symptom.** A file that was written during one batch had rank 65 instead of 70 during the next.

**Cause.** A batch waited only for a margin of 2. It was also selected from the voters of before the previous batch.

**Fix.** A batch is selected from the current voters, and waits until stopping it lowers no segment's rank.

**Cost.** A restart waits for repair between batches. Beside a dead or full server of the same group it ends with exit code 4, unless `--allow-rank-loss` is given.

**Test.** `TestRollingRestartKeepsTheRankOfNewFiles`
