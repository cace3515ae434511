# `sync` replaced an object that was committed during its upload

**Found by** the command-line tester (a model).

**Symptom.** Two runs of `sync --update` uploaded one key. The run with the older file ended last and destroyed the newer version. Both exited with 0.

**Cause.** The commit had no condition on the version that the run had compared.

**Fix.** The commit has `IfMatch` of that version, or `IfNoneMatch`. After a conflict the run compares again, up to 5 times. It keeps a newer object
also without `--update`, and then fails the file. Failing at the first conflict was rejected: two runs with equal files, or a `rewrite`, would fail.

**Cost.** A file can be sent again after a conflict. No change of format or protocol.

**Tests.** `TestSyncKeepsObjectCommittedDuringItsUpload`.
