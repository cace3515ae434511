# A mount stored the fragment of a killed job

**Found by** a tester of the mount (a model), before the release.

**Symptom.** `{ first; second; } > file` committed when `first` exited. If the job was then killed, that fragment had replaced the acknowledged version.
In a write-once bucket the fragment stayed, and `second` got EPERM.

**Cause.** A flush looked for other descriptors only in the closing and the last writing process, and for a signal only in the latter. The shell was neither.
The test of redirections wrote with the shell's built-in `echo`, so there the shell was the writer.

**Fix.** The mount tracks the opener, the writers and their ancestors, and scans the processes that have started since the open ([design](../../decisions/mount.md#the-last-close)).

**What remains.** The design lists the holders that are overlooked. The fix has a cost: a command used to get the commit's error at its own `close`.
If its shell still has the file, the shell now gets that error and ignores it. The [second design](mount-loses-holder-with-its-path.md) replaces this fix. Both were [known issues](../../../README.md#known-issues).

**Tests.** `TestMount/shared_descriptor_commits_once`, `TestMount/killed_job_stores_nothing` and `TestMount/last_close_reports_the_failure`.
