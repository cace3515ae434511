# A restored upload completed without its shares

**Found by** the operator tester (a model).

**Symptom.** Upload, backup, purge, restore: no bucket was blocked. A gateway with only the `write` grant completed the upload with 200, and `get` found rank 0.

**Cause.** Only the removal of a version left a [mark](restore-reverts-delete.md), and a completion trusted the restored list of parts.

**Fix.** The removal of a backed-up upload leaves one too. An expiry cannot, and an administrator can accept the loss, so in format 4 a completion also waits until the leader has confirmed each of its parts.

**Cost.** An abort needs 39 servers as a delete does, and makes a lossy recovery block its bucket. After a restore, a completion waits for the first search, and for the repair of parts that miss the write rule.

**Test.** `TestRestoreBlocksBucketsWithRepeatedDeleteOrPurgedUpload`, `TestCompletionWaitsUntilRestoredPartsAreConfirmed`
