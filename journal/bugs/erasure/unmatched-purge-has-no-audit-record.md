# A purge without a match blocked `sync`, and had no audit record

**Found by** a tester (a model).

**Symptom.** After a purge of a mistyped prefix, another lab's `sync` was refused there, and the audit log did not name the purging lab.

**Cause.** Every purge stores a tombstone, but only the removal of a record was audited.

**Fix.** From format 6 on, a purge whose first step adds no other record adds one with the detail `unmatched`. The tombstone stays, because the catalog cannot tell a key that it has forgotten from a mistyped one.

**Test.** `TestUnmatchedPurgeIsAudited`.
