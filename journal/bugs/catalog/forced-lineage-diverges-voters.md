# fetch-lineage --force ended an upgrade beside running old voters

**Found by** the tester of the operator's tools (a model).

**Symptom.** Old and new voters diverged, and 13 of 60 listings were stale.

**Cause.** `--force` skipped the check of the releases, `apply-config` made none, and a running old voter kept applying commands after the format was raised.

**Fix.** `apply-config` refuses to end an upgrade while any answering server runs an earlier release, also with `--force`. The command that raises the catalog to format 4 has a new field number, so an old voter that was down stops at it.

**Cost.** Catalog format 4, and one more field in the configuration and in a server's status.

**Test.** `TestUpgrade`
