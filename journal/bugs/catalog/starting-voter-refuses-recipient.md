# A voter that had just started refused a valid prefix grant

**Found by** a tester of access (a model), before the release.

**Symptom.** About 1.5 s after a restart of all servers, a recipient's `get` exited with 5, "has no read grant".

**Cause.** A voter consulted grants only if its map had format 5. Without a map it decided by the certificate alone, and a refusal is final.

**Fix.** It skips the grants only after a linearizable read has shown an earlier format. The same condition could drop the person from an audit record, so a server without a map no longer serves a request that names one.

**Test.** `TestStartingVoterDoesNotRefuseRecipient`.
