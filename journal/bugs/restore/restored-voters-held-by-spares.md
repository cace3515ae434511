# A restored catalog lost the voters whose slots spares had held

**Found by** a tester (a model).

**Symptom.** Spares served slot 14 of each group at the backup, and the primaries returned. The restored voters elected a leader, and lost their quorum when they loaded the map.

**Cause.** The restored map sent their messages to the spares, and only the catalog could change that.

**Fix.** The command that finishes a restore names the voters, and returns their slots to the primaries. That also covers `--voters` and existing backups, which a choice of other voters would not.

**Cost.** Such a primary is repaired like one that has returned. **What remains.** It needs catalog format 6.

**Test.** `TestRestoredVotersGetTheirSlotsBackFromSpares`.
