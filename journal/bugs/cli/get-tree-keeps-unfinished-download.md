# `get -r` kept the unfinished download of a purged prefix

**Found by** the command-line tester (a model).

**Symptom.** After a killed `get -r` and a purge, the next `get -r` exited with 3 and left the hidden file.

**Cause.** It returned for an empty prefix before it opened the directory.

**Fix.** It removes stale temporary files first, as `sync` does.

**Cost.** None.

**Tests.** `TestGetTreeRemovesUnfinishedDownloadOfEmptyPrefix`.
