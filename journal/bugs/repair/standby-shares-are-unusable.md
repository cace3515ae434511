# Shares on a standby were unusable

**Found by** the tester of durability (a model), twice.

**Symptom.** After the loss of a group plus 2, an acknowledged file had rank 53 of 54, although a running machine stored the 54th share.

1. A primary returned with its disk before its spare was rebuilt, and another server of the group lacked the file. The file never recovered, and `doctor` and `list-unreadable` advised deleting it.
2. A write committed with the acknowledgements of an excluded spare and 13 others, just before the primary got its slot back.

**Cause.** Reads and repair reach only holders. In case 1 the primary waited for the other 14 to be complete, which needed its own share. In case 2 the completeness check did not cover later commits.

**Fix.**

- While a group reports a segment below its dimension, the machines of a slot alternate. A primary replaces the holder after a quarter of the grace period, and a spare after a whole one. No spare is excluded meanwhile.
- A commit does not count a spare that is down. The catalog refuses a return if the map has changed since the completeness check, because the spare may have been up. Refusing after any commit was rejected: under load no slot would return.
- No key is `lost` while a standby with a share index runs.

**Cost.** A late write that needs the excluded spare is refused, and written again where its source can be read twice.

**What remains.**

- The leader does not know which machine has the shares. A file that is really lost keeps them alternating until it is deleted or the standby is stopped. With a rank of exactly 54, other files can be unreadable during one machine's turn.
- Two slots of a group alternate independently, so the combination that a file needs may not occur. An election restarts the delay.
- A slot that is overdue changes its holder without a completeness check, also if its spare was only excluded. The alternation then recovers the file, after a delay.

**Tests.** `TestStandbyPrimaryGetsItsSlotForUnreadableSegments`, `TestStandbySpareGetsTheSlotForUnreadableSegments`, `TestNoCommitDependsOnASpareAfterTheCompletenessCheck`
