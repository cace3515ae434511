# A missing key list looked like a finished purge

**Found by** a tester of the clients (a model).

**Symptom.** `rm --purge --keys-from` with a mistyped file name exited with 3, as it does when every key was purged earlier.

**Cause.** Every missing file gives 3.

**Fix.** A list that cannot be read gives 2.

**Cost.** None.

**Test.** `TestPurgeRemovesExactlyTheListedKeys`
