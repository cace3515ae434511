# Shortcuts acknowledged a write without its guarantees

**Found by** a tester (a model) for the withdrawn version, and by reading for the rest.

**Symptom.** Storing a withdrawn file again got 200 or "unchanged", and the end of its lock erased it. A repeated PUT, a repeated completion and `sync` also reported success for a version that
violated the write rule, or whose lock no keeper had yet.

**Cause.** Each compared the contents with a stored version, and took equality for an acknowledgement. A repeated completion did not even reach the leader.

**Fix.** All three go through the leader's one check. The gateway's empty conditional put does, so earlier gateways gain it too. `sync` and `CompleteUpload` send `ConfirmVersions`, a mutation that changes nothing, but waits
for the voters' margin, the write rule and the keepers as a commit does.

**Cost.** One log entry and one probe for each placement per 256 unchanged files. A `sync` fails for the files that wait for repair. It does not upload them again, because the loss of a group affects an eighth of all files.

**Remains.** Until the upgrade has ended, `sync` and a repeated completion are not confirmed.

**Tests.** `TestAcknowledgedWritesSurviveThePromisedLoss`, `TestWithdrawnVersionAcknowledgesNoWrite`, `TestRepeatedLockedWriteWaitsForTheKeepers`
