# `sendfile` on a mount returned a version cut to the size of another

**Found by** a tester (a model).

**Symptom.** That, without an error. Also, overwrites failed with ESTALE beside readers, and `cp` skipped files whose inode number had changed. By reading: `flock` excluded only the opens of one version.

**Cause.** An open could change its inode's version. The kernel repeats an open only once, and another process could take the new inode first.

**Fix.** One inode for each version, a reservation for the repeated open, a number that is derived from the key, and locks in the mount ([design](../../decisions/mount.md#reads)).

**Cost.** One more lookup after a change of version.

**Tests.** `TestMount/open_after_an_overwrite`, `overwrite_beside_readers` and `flock_covers_all_versions`.
