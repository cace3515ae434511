# status was healthy while full disks refused ordinary files

**Found by** the browser tester (a model).

**Symptom.** 10 s after a refused put of 10 MB, the dashboard was green and `status --check` exited with 0.

**Cause.** A server clears its flag 10 s after a refusal, so that smaller writes can succeed. `status` looked only at that flag.

**Fix.** `status` also counts a server as full if it has no room, beyond its reserve, for its share of a 2 GB file. On a disk below 1 GB that threshold is a twentieth of the disk. Keeping the flag set was rejected: it refuses writes that fit, and a restart clears it. The dashboard's tiles stayed green at first; the report now marks those servers as `nearly_full`.

**Cost.** `status` is critical while only small files fit. `wait-healthy` fails only if no write fits: a first version that failed it too broke `TestFullClusterServesReadsAndDeletesAndRecovers`, which waits for repair on such disks.

**Test.** `TestStatusIsCriticalWhileOrdinaryFilesDoNotFit`, and `TestFullDisksShowFifteenSecondsAfterTheLastRefusal` in a browser
