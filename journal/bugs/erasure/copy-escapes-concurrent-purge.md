# A copy escaped a concurrent purge

**Found by** a tester of access (a model), before the release.

**Symptom.** `cp a b` and `rm --purge a` both succeeded, and `b` had the purged contents, in 8 of 25 rounds.

**Cause.** The catalog gave one refusal for an overwritten and for a purged original. After it the client encodes the bytes again, and a purge does not find such a copy.

**Fix.** Only an original in its retention gets that refusal. The copy of any other fails with `NotFound`.

**Test.** `TestCopyOfPurgedVersionFails`.
