# `find --older-than` omitted a version that had become current again

**Found by** a tester (a model), before any release had the command.

**Symptom.** After `rm --version` of the newest entry, `find` and `expire` omitted the older version, with exit code 0. `--no-index` printed it.

**Cause.** The index took the time of a change for that of the version. A promoted version keeps its own.

**Fix.** Each change also has the version's `ModifiedAt`, for 9 more bytes.

**Test.** `TestIndexHasTheTimeOfAVersionThatBecomesCurrentAgain`.
