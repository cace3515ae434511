# A renewal reset the count of retired disks that decode a file

**Found by** a tester (a model), and the parts on free blocks and former groups by reading.

**Symptom.** With 60 retired disks, or a group that was removed after it had missed a renewal, `retired-disks` showed 0 and `doctor` was silent. Before the renewal it said "60 share indexes, of the 12 that reveal nothing".

**Cause.** The end of a round deleted the placement's list of disks, and nothing counted earlier generations.

**Fix.** The list, and the servers that are down, are kept under the replaced generation, and follow moves. Such a generation counts once it exceeds the bound. A second count ignores renewals, because free blocks keep old rows. `renew-shares` fails while retired disks and down servers have rank k. See [the decision](../../decisions/exposure-by-generation.md).

**Cost.** Format 6. One entry per placement for each retired disk, until it is destroyed. The status parses the configuration once if any disk is retired.

**What remains.** Rounds that ended before format 6 have lost their lists. A server that returns counts as having erased its old shares at once, although it does so after repair. Renewal still does not overwrite rows.

**Test.** `TestRenewalClearsOnlyACountWithinTheBound`, `TestDisksThatDecodeAKeyStillExposeItAfterARenewal`, `TestServersThatMissedARenewalCountInTheOldGeneration`, `TestFormerGroupThatIsDownKeepsTheOldGeneration`, `TestDoctorSaysWhenRetiredDisksExceedTheBound`.
