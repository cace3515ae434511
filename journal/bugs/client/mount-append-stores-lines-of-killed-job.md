# One job's append stored the lines of a killed job

**Found by** a tester (a model).

**Symptom.** Two jobs appended to a file on one mount. The close of one stored the other's bytes, whether that was killed before or afterwards.

**Cause.** The jobs share one draft, which did not record who had written what.

**Fix.** The draft has [a range for each job's writes](../../decisions/mount.md#writes). A close publishes those of the finished jobs, a kill removes the job's own, and the last close restores the order of a disk.

**Cost.** A later version can insert bytes before those of an earlier one. The file cannot be read on that mount while a running job has unpublished bytes, also after another job's close.

**What remains.** An `fsync`, or a close after 8 MiB of both jobs' appends, stores the bytes of both.

**Tests.** `TestMount/append_omits_a_killed_job` and `appends_keep_their_order`, `TestKnownBugLargeAppendStoresFragmentOfAnotherJob`
