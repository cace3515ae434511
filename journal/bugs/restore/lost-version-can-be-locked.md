# A lost version could be locked, and then not deleted

**Found by** a tester (a model).

**Symptom.** `status` stayed critical, and repair stalled, until the lock ended.

**Cause.** Setting a lock did not look at the shares.

**Fix.** Before it proposes a new or longer lock, the leader probes the version's segments, if a restore has not confirmed one or its groups report an unreadable segment. It refuses, as unavailable, unless each has rank k.
Refusing every unconfirmed version would also have refused a legal hold on a readable file that waits for repair.

**Cost.** One probe in those cases. **What remains.** A version that is lost after its lock, or in the seconds before a group reports its loss, stays until the lock ends.

**Test.** `TestLostVersionCannotBeLocked`.
