# A retired disk that returned during a put counted as harmless

**Found by** a developer (a model), by reading.

**Symptom.** A retired disk ran again for a second, acknowledged a share, and left before its group had reported it. `admin retired-disks` said that it "holds no share of an existing file".
With real processes that showed in 2 of 2 runs, and in none after the fix.

**Cause.** A commit ignored the acknowledgement of a retired disk, and counted only the disks that had left during the write.

**Fix.** In format 4, a commit or a move counts every retired disk that has acknowledged it, unless that is recorded as destroyed.

**Cost.** One record is read for each acknowledgement of a disk that is not current.

**Left.** By reading, the catalog cannot count a disk that no group reports and whose acknowledgement comes after the commit, or that it has never registered. `TestKnownBugUnreportedDiskIsUncounted` shows the latter. A commit cannot retire such a disk, because its group usually reports it a moment later.

**Test.** `TestRetiredDiskThatAcknowledgesAPutExposesItsFile`, `TestRetiredDiskThatAcknowledgesAMoveExposesItsFile`
