# Idle watches of a busy bucket saturated the voters

**Found by** running 100,000 watches of an idle prefix beside 13 commits per second, with ten voters on two cores. 95% of the other operations failed.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Every change woke all watches of its bucket, and each read the database | It wakes those of the key's directories |
| A watch without a slot kept its cursor at each refusal, so it read up to 10,000 changes of other prefixes again | After 16 such changes it gets a new cursor |
| Refused watches polled every 10 s, whatever the load | A busy voter serves 100 requests of watches per second. It refuses the others on its read loop, and they pause for 20 to 60 s |

**Result.** The leader stayed, and about half of the other operations succeeded, in one run on a saturated machine. Each voter had at most 10 threads, one descriptor per client, and 570 MB.
Refusing only the watches without a slot had left none succeeding: a watch that two voters refuse frees its third slot, so slots were always free.

**Cost.** While the voters are busy, more than about 6,000 watches get their changes minutes late. A watch learns of a restore or of its lost grant up to 20 s later if only other directories change.

A tester showed that the burst of 2,000 watches after one put made a voter busy, so that many paused for a minute. The limit now applies only after 2 s of saturation.

**Remains.** Each watch still reads every change of its bucket once, on three voters. So 100,000 watches of a busy bucket still keep those two cores busy. Only the benchmark covers the third fix.

**Tests.** `TestBurstIsNoSaturation`, `TestChangeWakesOnlyTheWatchesOfItsDirectories`, `TestPagesJoinWithoutAGapAndATrimmedCursorHasOne`.
