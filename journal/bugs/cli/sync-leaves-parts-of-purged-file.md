# A running `sync` stored the parts of a purged file

**Found by** the command-line tester (a model).

**Symptom.** After the first purge of a bucket, a run that had started earlier sent every part of the purged file. Only the completion was refused,
and the parts stayed.

**Cause.** The run skipped its check by a count of purged keys that it had read at its start, and aborted no upload.

**Fix.** It asks for the purge time of every missing key, and again after it has created or found the upload. A purge before that is seen, and a purge
after it removes the upload. An upload that no run will continue is aborted.

**Cost.** One more catalog read for each new file, and another for a file over 64 MiB.

**Tests.** `TestSyncLeavesNoPartsOfKeyPurgedDuringTheRun`.
