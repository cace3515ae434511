# A restore made a deleted locked version current

**Found by** reading.

**Symptom.** A locked version was deleted or overwritten, and was current after a restore. One that was released and destroyed returned as a lost key.

**Cause.** The lock log had only the changes of locks.

**Fix.** At the end of each command, the log gets the state of every logged version that the command has replaced, reinstated or destroyed. The merge repeats that, and a delete in a bucket with locks waits for the keepers.

**Cost.** Such a delete or overwrite needs two thirds of the keepers, and one more entry. After a restore, a key whose locked version was overwritten by an unlocked one is absent instead of old.

**What remains.** A destroyed version whose copy precedes its first lock returns behind a delete marker, because the log lacks that copy.

**Test.** `TestRestoreRepeatsWhatHasEndedALockedVersion`.
