# A mount published a fragment after a stat, a read or a bind mount

**Found by** a tester (a model).

**Symptom.** The fragment of a killed job, or an empty file, replaced the acknowledged version. So did a second open for writing.

**Cause.** The mount looked for other descriptors by their path in `/proc`, which a lookup or a bind mount changes. With two opens it did not look at all.

**Fix.** It compares device and inode number, and leaves what it cannot decide to RELEASE ([design](../../decisions/mount.md#the-last-close)).

**Cost.** A list of the processes at each open for writing, and two at the last close. A forked worker that keeps the descriptor delays the commit, and reads fail until then.

**What remains.** The design lists the holders that cannot be seen.

**Tests.** `TestMount/random_programs`, `second_open_keeps_the_draft`, `killed_job_stores_nothing` and `sent_descriptor_is_a_holder`.
