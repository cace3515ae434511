# One purge stopped every write of the cluster

**Found by** a tester (a model), in two ways. The scan in `EndLocks` was found by reading.

**Symptom.** A purge of a key with 900 locked copies, or with 100,000 delete markers in a bucket that has had a lock, kept every voter in one log entry for minutes. A restart applied the entry again.

**Cause.** For each locked version, the step listed the users of its sources, and for each user it decoded that key's history. For each marker, it decoded the whole history in search of a locked version.
`EndLocks` decoded the history for each of its 64 versions, and destroyed any number of markers.

**Fix.** A step reads each list of references and each history once. In format 5 it stores the same records as release 0.5.0, so a cluster that is stuck on such an entry recovers by its upgrade:
12 seeds of 500 random commands with locks, copies and markers gave the same hash of all records on both releases. From format 6 on the work is also bounded:

| Work | Bound | Continuation |
|---|---|---|
| Search for a locked version behind the latest marker | 1,000 entries | The marker stays. The client repeats every purge of several steps, and that pass removes it. |
| Sources and references of withdrawn versions | 10,000 | The next step |
| History entries that tell whether a holder has other contents | 10,000 | The record assumes so, and advises to remove only the version. |
| Expired markers at the end of a lock | 1,000 | The next `EndLocks` |

A page of the purged segments ends after 10,000 reads.

With 75 processes on an overloaded machine, one run each: a cluster of 0.5.0 that was stuck on 60,000 markers accepted a put 3 s after its restart with this release. In format 6, the purge of 100,000
markers took 13 s, and the slowest of 143 puts meanwhile took 0.39 s, against 0.09 s for 30 before it.

**Remains.** Until the upgrade has ended, a step is linear in the history of one key.

**Test.** `TestPurgeOfLockedCopiesReadsEachOnce`, `TestPurgeStepEndsAfterManySources`, `TestPurgeOfManyDeleteMarkersIsBounded`, `TestEndOfLockContinuesInFurtherCommands`. They count reads, in both formats.
