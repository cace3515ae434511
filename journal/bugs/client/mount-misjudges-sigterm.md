# A mount took each SIGTERM for the orderly end of a worker, or hid a worker's loss

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test in `TestMount` |
|---|---|---|---|
| `kill` of the tool in `{ echo header; tool; } > file` replaced the previous version by a fragment | SIGTERM after another writer always meant that the program had stopped a helper | A shell's [foreground command](../../decisions/mount.md#a-killed-job) counts as killed, as with SIGKILL | `killed_job_stores_nothing` |
| A program stopped a worker with an open file, and then read the previous version as its result | The file was discarded like that of a killed job | Later opens fail, and the mount exits with an error | `stopped_worker_fails_later_opens` |

**Cost.** `{ echo header; tool || true; } > file` keeps the previous version if SIGTERM ends the tool. The mount cannot tell it from the first case.

**What remains.** The worker's file is still discarded. In a script that ignores SIGINT, the fragment is still stored. `TestKnownBugMountMisjudgesStoppedProcess` shows both.
