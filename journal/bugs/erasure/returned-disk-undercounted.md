# A retired disk that returned during a put counted as harmless

**Found by** a developer (a model), by reading.

**Symptom.** A retired disk ran again for a second, acknowledged a share, and left before its group had reported it. `admin retired-disks` said that it "holds no share of an existing file".
With real processes that showed in 2 of 2 runs, and in none after the fix.

**Cause.** A commit ignored the acknowledgement of a retired disk, and counted only the disks that had left during the write.

**Fix.** In format 4, a commit or a move counts every retired disk that has acknowledged it, unless that is recorded as destroyed.

**Cost.** One record is read for each acknowledgement of a disk that is not current.

**A disk that no group had reported** stayed uncounted: a new one that left again, or a retired one whose acknowledgement came after the commit. A commit cannot retire such a disk, because its group usually reports it a moment later.
So a server now takes no share, from a client or from repair, until the map has its disk. A request waits up to 5 s for that. No write is slower, because the commit never counted such an acknowledgement.

**Tests.** `TestRetiredDiskThatAcknowledgesAPutExposesItsFile`, `TestRetiredDiskThatAcknowledgesAMoveExposesItsFile`, `TestDiskTakesNoShareBeforeItIsRegistered`
