# Overloaded disks completed three quarters of the reads that they could

**Found by** reading, and shown by a test in which each read needs 8 of 16 disks, at twice their capacity.

**Cause.** In the order of their ranks, the last reads for which a disk has room wait for all later ones of a lower rank. They timed out on some disks, which wasted the work of the others.

**Fix.** Each disk computes the rank up to which the reads take 86% of it. Those run in the order of their arrival. They, and the next tenth of the ranks, may wait for 160 ms instead of 80.
[disk-time.md](../../decisions/disk-time.md#goodput) has the variants.

**Cost.** An admitted read can wait 80 ms longer in an overload. The whole system gains little, because a real read has 21 other servers: see there.

**Test.** `TestOverloadedDisksRefuseTheSameReads`, whose bound is now 85%.
