# A put that died before the upgrade blocked the purges of its bucket

**Found by** the tester of the operator's fixes (a model).

**Symptom.** Every purge of the bucket exited with 4 until the put's upload epoch closed, by reading for 24 to 48 hours.

**Cause.** Two fixes met. A purge waits for unregistered shares, and a store that started without a catalog origin never had its older shares excluded.

**Fix.** The end of the upgrade permits the exclusion, as a restart after it already did, and starts a sweep. Only a catalog that began in format 4 remains foreign to such a store.
Until the upgrade is ended the purge still waits, and names that step: no store can tell its catalog from an empty one then, and a wrong guess would erase acknowledged files.

**Cost.** None.

**Test.** `TestUncommittedShareOfRestartedServerBlocksNoPurge`. The wait needed an unended upgrade to 0.4.0; [this release has no such mode](../../decisions/one-predecessor.md).
