# A mount hid the loss of a stopped worker's file

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test in `TestMount` |
|---|---|---|---|
| A program stopped a worker with an open file, and then read the previous version as its result | The file was discarded like that of a killed job | Later opens fail, and the mount exits with an error | `stopped_worker_fails_later_opens` |

**What remains.** The worker's file is still discarded. SIGTERM to the tool in `{ echo header; tool; } > file` still stores a fragment; [a fix of that](../../decisions/mount.md#a-killed-job) lost the files of successful scripts, and was undone. `TestKnownBugMountMisjudgesStoppedProcess` shows both.
