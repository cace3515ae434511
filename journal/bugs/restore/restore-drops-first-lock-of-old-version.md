# A restore dropped the first lock of a version from before release 0.5.0

**Found by** a tester (a model).

**Symptom.** A file from an unversioned bucket of an earlier release got one lock. After a restore it had none, or was absent.

**Cause.** The log's entry had the version's short stored form, which has no lock, because the version got its `LockSequence` only afterwards.

**Fix.** The entry always has the long form. At the end of the upgrade a task visits the log, and logs each such version again.

**What remains.** Until the upgrade has ended, the entries must equal those of release 0.5.0. A backup from after the lock has it.

**Test.** `TestFirstLockOfAVersionFromBeforeFormat5IsLogged`.
