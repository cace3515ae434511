# A purge timed out while the servers were about to confirm it

**Found by** reading the costs of [the search](purge-reuses-earlier-search.md) and of [the wait for failed uploads](purge-ignores-unregistered-shares.md).

**Symptom.** At the default timeout of 30 s, a purge exited with 4 for 150 s after a client had crashed during an upload to its bucket. It did so every time if a search of a share directory took longer than that timeout.

**Cause.** Only a confirmation counted as progress.

**Fix.** A server marks those two refusals as ending by themselves. They restart the timeout, for up to ten times its length in all, so a blocked disk or a lying server cannot hold a purge for good.

**Cost.** Such a purge takes up to 5 minutes by default before it fails.

**Remains.** A quarantined share still needs an administrator. Every purge still lists the directory, which was not measured on a cold hard disk. Servers of 0.5.0 do not mark their refusals.

**Tests.** `TestPurgeOutlastsItsTimeoutForAFailedUpload`, `TestPurgeOutlastsItsTimeoutForASearchOfTheShareDirectory`.
