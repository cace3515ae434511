# Shares on a standby were unusable

**Found by** the tester of durability (a model), twice.

**Symptom.** After the loss of a group plus 2, an acknowledged file had rank 53 of 54, although a running machine stored the 54th share.

1. A primary returned with its disk before its spare was rebuilt, and another server of the group lacked the file. The file never recovered, and `doctor` and `list-unreadable` advised deleting it.
2. A write committed with the acknowledgements of an excluded spare and 13 others, just before the primary got its slot back.

**Cause.** Reads and repair reach only holders. In case 1 the primary waited for the other 14 to be complete, which needed its own share. In case 2 the completeness check did not cover later commits.

**Fix.**

- While a group reports a segment below its dimension, each of its standbys searches the index for a **needed share**: one that it stores and the holder lacks, and that raises the rank of an unreadable segment
  whose dimension the standbys together could reach. It then replaces the holder. No spare is excluded meanwhile.
- A machine that was replaced in that way leaves the slot to the other for a quarter of the grace period, or for a whole one if it is a spare. So repair can use each machine's shares, and a lying one cannot keep the slot.
- A commit does not count a spare that is down. The catalog refuses a return if the map has changed since the completeness check, because the spare may have been up. Refusing after any commit was rejected: under load no slot would return.
- No key is `lost` while a standby with a share index runs.

**Cost.** A late write that needs the excluded spare is refused, and written again where its source can be read twice.

**The first fix** had no search: the machines of a slot alternated while any segment of the group was unreadable. A lost file kept them alternating, a spare waited a grace period, and two slots could miss the combination
that a file needed. In virtual time, one run each:

| | Alternation | Search |
|---|---|---|
| From the start of two primaries until a file that needs both is readable, at a grace period of 2 minutes | 33 s | 18 s |
| The same at the default of 15 minutes, computed; for a spare | 4 minutes; 15 minutes | 30 s and the search; the same |
| A lost file | Changes the holder | Does not |

The 18 s are two reports and the time for which the group must have reported the segment, so that servers that restart together change no holder. Reading a standby's shares directly would save them, but
every client and repair job would then have to address machines instead of share indexes.

**What remains.**

- If each machine of a slot has the last share of another file, one of those files is unreadable until the other has been repaired and the turn has ended.
- The search reads the group's index once per grace period and change of the map, for as long as a segment is unreadable. It was not timed on a large index.
- The slot of a [dead or slow holder](holder-chosen-without-room-or-check.md) changes without a completeness check. If that machine returns with a needed share, the search recovers the file.

**Tests.** `TestStandbyPrimaryGetsItsSlotForUnreadableSegments`, `TestStandbySpareGetsTheSlotForUnreadableSegments`, `TestFileThatNeedsTwoStandbysIsReadableWithinASixthOfTheGracePeriod`,
`TestLostFileChangesNoHolder`, `TestFilesThatNeedBothMachinesOfASlotAreRepaired`, `TestNoCommitDependsOnASpareAfterTheCompletenessCheck`
