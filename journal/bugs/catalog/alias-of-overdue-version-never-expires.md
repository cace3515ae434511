# An alias, and the delete markers above it, never expired

**Found by** a tester (a model). The bypass was found by reading.

**Symptom.** A locked version stayed deleted beyond the bucket's expiry, and was undeleted. Its alias outlasted it, was listed but unreadable, and kept the key's markers and the bucket for good.
After a bypass delete of such a version, its markers stayed until the former end of the lock.

**Cause.** The expiry passes each entry once, and only the end of a lock returned to the key. That destroyed only markers.

**Fix.** From format 6 on, a request that removes an overdue version from the history makes `EndLocks` visit the key at once, and that also expires aliases. An expired version takes its aliases with it.

**Remains.** What release 0.5.0 has left expires with the key's next marker, or when the bucket's expiry is set again.

**Test.** `TestExpiryResumesAfterOverdueLockedVersionLeavesTheHistory`.
