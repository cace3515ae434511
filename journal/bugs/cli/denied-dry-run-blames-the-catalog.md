# A denied dry run blamed the catalog, or succeeded

**Found by** a model that followed the withdrawal runbook.

**Symptom.** Without the admin grant, `rm --purge --dry-run` in a write-once bucket waited 30 s and exited with 4. In a versioned bucket, or without the write grant, it exited with 0, although the purge would fail.

**Cause.** The catalog client's list of refusals lacked `WriteOnce`, which only this query returns, so it asked the voters until the timeout. The command ignored the other denials, so that readers could list candidates.

**Fix.** `WriteOnce` is a refusal. The dry run prints the candidates, and then exits with 5.

**Test.** `TestMissingGrantExitsWithCode5AtOnce` runs the object and operator commands under five sets of grants. Only the dry runs of a purge failed before the fix.
