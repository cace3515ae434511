# A mount discarded the file of a program that succeeded

**Found by** a tester (a model).

**Symptom.** A Python `Pool` or a SIGPIPE lost the whole log, with exit code 0. A writer that caught SIGTERM, or was killed before its first write, replaced the previous version.

**Cause.** Any signal to any writer counted as a killed job, and nothing else did.

**Fix.** The opener decides, and workers and SIGPIPE do not count ([rule](../../decisions/mount.md#a-killed-job)).

**Cost.** An exit code of 129 to 159 discards a file that is still open.

**What remains.** If the opener outlives its close, a killed command and a killed worker can look the same.

**Tests.** `TestMount/successful_job_keeps_its_file` and `killed_job_stores_nothing`.
