# Idle watches of a busy bucket saturated the voters

**Found by** running 100,000 watches of an idle prefix beside 13 commits per second, with ten voters on two cores. 95% of the other operations failed.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Every change woke all watches of its bucket, and each read the database | It wakes those of the key's directories |
| A watch without a slot kept its cursor at each refusal, so it read up to 10,000 changes of other prefixes again | After 16 such changes it gets a new cursor |
| Refused watches polled every 10 s, whatever the load | A busy voter refuses them on its read loop, and they pause for 20 to 60 s |

**Result.** The leader stayed, and a server's queries took under 0.3 s at the median. Each voter had 9 threads, one descriptor per client, and at most 400 MB.

**Cost.** While the voters are busy, a watch without a slot gets no changes. A watch learns of a restore or of its lost grant up to 20 s later if only other directories change.

**Remains.** Each watch still reads every change of its bucket once, on three voters. With the first and the third fix, 100,000 watches still saturated those two cores after 40 s, and most other operations of that lab were refused. The second was not measured there.

**Tests.** `TestChangeWakesOnlyTheWatchesOfItsDirectories`, `TestPagesJoinWithoutAGapAndATrimmedCursorHasOne`.
