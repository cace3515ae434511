# A restored catalog returned old contents, and expired what a newer backup holds

**Found by** the restore tester (a model). Put v1, backup, put v2, restore: `get` returned v1 with exit code 0. And a restored catalog expired an upload
that the lost history had completed, so the key was lost when the newer backup turned up.

**Cause.** The restored state served and ran its timers at once. Nothing related the unregistered shares of the protected epochs to buckets.

**Fix** (catalog format 4; a lossy recovery takes the same path).
- The restore blocks every bucket. Each server classifies all its shares, and the leader collects the buckets of the unregistered ones. Once the silent servers
  hold fewer indexes of any placement than the lowest dimension, it unblocks the other buckets. Versioned ones stay blocked: a lost delete or undelete changes no share.
- A blocked bucket refuses lookups, listings and the mutations whose outcome depends on the lost state. `accept-lost-commits` or `release-lost-shares` ends that.
- The expiry of kept versions and of restored uploads waits for `release-lost-shares`.

**Rejected.** Acceptance only by `release-lost-shares`: the outage would push an administrator to the one step that excludes a newer backup. Suspending the retention
too: a deleted segment whose shares are gone would stay degraded, and `wait-healthy` would fail until the release.

[Lost deletes](restore-reverts-delete.md) and [a restore before format 4](restore-during-upgrade.md) have their own files.

**Cost.** After a restore, reads wait for a full sweep or the administrator. An ambiguous cold start under load blocks the buckets of the interrupted writes.
One table, one command, one mutation, one RPC and two fields of the map. The second
operator tester (a model) found that the end of the upgrade blocked accepted buckets again, which is fixed (`TestEndOfUpgradeDoesNotBlockBucketsOfEarlierRestore`).

**Tests.** `TestRestoreBlocksReadsAndPurgesOfBucketWithLostCommits`, `TestBlockedBucketRefusesMutationsThatDependOnLostCommits`, `TestVersionedBucketIsBlockedWithoutLostShares`,
`TestNothingExpiresBetweenRestoreAndRelease`, `TestRestoreOfBackupFromBeforeFormat4`.
