# Two runs of coset-luks rebind destroyed a volume

**Found by** the tester of the operator's tools (a model).

**Symptom.** 13 of 60 overlapping runs left a key slot without its token, while one printed "rebound".

**Cause.** Both selected the same slot. The failing Clevis restored its copy of the header, and the other run removed the old slot.

**Fix.** `format` and `rebind` hold one lock per machine. The first version hung the next run: Clevis leaves a process behind for a silent Tang server, which had inherited the lock.

**Cost.** Runs on one machine wait for each other.

**Test.** `TestTangRotationErasesDiscardedDisks`, in `requireExclusiveRebind`
