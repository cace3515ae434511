# A put that died before the upgrade blocks the purges of its bucket (open)

**Found by** the tester of the operator's fixes (a model).

**Symptom.** Every purge of the bucket exits with 4 until the put's upload epoch closes, by reading for 24 to 48 hours.

**Cause.** Two fixes meet. A purge waits for unregistered shares, and a store that started without a catalog origin never has its older shares excluded.

**Fix.** None yet. The refusal is safe, where the purge used to be confirmed wrongly.

**Cost.** None.

**Test.** `TestKnownBugUncommittedShareBlocksPurgeAfterUpgrade`, which is expected to fail
