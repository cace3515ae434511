# A corrected `replace-server` stopped a serving spare

**Found by** a tester (a model).

**Symptom.** `replace-server` got the address of a spare that serves another slot, and `apply-config` refused that. The configuration with the right address still revoked the spare, and was applied.

**Cause.** The offline CA knows neither a spare's slot nor whether a configuration was applied, and every later configuration inherits a revocation.

**Fix.** `apply-config` refuses a configuration that replaces one server and removes a spare that serves another of that group. It names the `replace-server` that makes the spare's machine the primary of its own slot, with its shares.

**What remains.** The revocation cannot be undone: a process that has seen the refused configuration would refuse every successor without it.

**Test.** `TestCorrectedReplacementDoesNotStopAServingSpare`
