# A restore forgot a disk that had joined and left after its backup

**Found by** reading; `retired-disks` stated the gap.

**Symptom.** The count toward the secrecy bound was too low.

**Cause and fix.** Only the lost catalog knew the disk. Once there is a backup, each retirement now enters the lock log, and the merge counts an unknown disk for every placement.

**Cost.** The confirmation of such a disk's destruction must be repeated.

**What remains.** A disk that left before catalog format 6, during an earlier restore's survey, or in the last second, or that was in use when the catalog was lost and never reports again. So the list still states the gap.

**Test.** `TestRestoreCountsADiskThatJoinedAndLeftAfterItsBackup`.
