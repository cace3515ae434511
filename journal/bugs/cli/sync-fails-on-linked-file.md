# sync failed a linked file that nobody changed

**Found by** the tester of the clients' fixes (a model).

**Symptom.** With a link to a large file that `put -r` had stored, `sync` reported "the file changed". No release had this: it came with the comparison of other tools' objects.

**Cause.** `sync` recorded the comparison in an extended attribute, which changed the change time while the link was being uploaded.

**Fix.** An upload writes those records after its last transfer.

**Cost.** A run that is killed compares those files again.

**Test.** `TestComparisonDoesNotChangeTheFileDuringTheRun`
