# A write to a mount succeeded and was not stored

**Found by** a tester (a model).

**Symptom.** `echo x > file` on a write-once key, R's `pdf()` and a write with `O_SYNC` stored nothing. Half of the appends of two mounts were lost. A name of 300 bytes was stored and hidden.

**Cause.** Every refusal came at the close, whose error a shell ignores. Only sequential writes were possible, and the flags were not examined.

**Fix.** Refusals come at the open or the write, and `O_SYNC` commits. A [draft](../../decisions/mount.md#writes) up to 8 MiB takes any offset, and its append is repeated after a conflict. After a failed close, the file cannot be opened and the mount exits with an error.

**Cost.** A query of the quota for each file, and up to a quarter of the memory limit for drafts.

**What remains.** The shell still exits with 0, which no file system can change.

**Tests.** `TestMount/known_refusals_come_early`, `unseen_failure_fails_later_opens`, `synchronous_write_commits`, `small_file_is_written_at_any_offset` and `concurrent_appends_are_kept`.
