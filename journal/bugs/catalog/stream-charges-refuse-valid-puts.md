# The charge of a running stream refused valid puts, and its credit had no bound

**Found by** a tester (a model), in the [fix](refused-rows-without-charge.md) that first charged streams. No release had it.

**Symptom.** A lab within its quota could not repeat a killed put for that put's timeout, rewrite a kept version or another lab's file, or finish a pipe that lost servers.
A lab that started an overwrite, killed it and renamed the file could fill the disks without a bound.

**Cause.** A stream was charged to the quota as it grew, less a credit that was fixed at its start. That guessed what its commit would add, and was wrong in both directions.

**Fix.** Only the commit is charged, as in release 0.5.0. All streams of a lab share a separate limit of twice its quota, with no credits. At the limit, a stream ends the abandoned streams of its key.
More credits, for rewrites and for earlier streams of the key, were rejected: each needs a bound for the lab anyway, and a killed put would still have blocked the other keys.

**Cost.** A lab can occupy three times its quota while its puts run. A put that exceeds the quota is refused at its commit or at that limit, whichever comes first.

**Remains.** Killed puts that hold twice the quota block large puts of other keys until their timeouts end. A rewrite of another lab's kept version is refused if that exceeds the caller's limit.

**Tests.** `TestStreamsAreLimitedToTwiceTheQuota`, `TestOverwritingStreamsCountForTheLimit`, `TestRewriteOfAKeptVersionNeedsNoQuota`, `TestKilledPutsDoNotBlockTheirRepetition`
