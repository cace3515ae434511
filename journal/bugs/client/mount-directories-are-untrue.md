# The listing, existence and time of a mounted directory were untrue

**Found by** a tester (a model).

**Symptom.** Directories were dated 1970. A failed listing became an empty one, a second one was stale, and keys were omitted silently. Two `mkdir` calls succeeded, a removed directory stayed, an emptied one took its parent with it, and `rmdir` deleted an object with contents.

**Cause.** The mount kept directories and listings in its own memory, and wrote and deleted markers without a condition.

**Fix.** Only the catalog decides ([design](../../decisions/mount.md#times-and-directories)). A listing that omits a key ends with an error.

**Cost.** A query for each `stat` of a directory, creation and removal. The first `stat` lists the directory.

**What remains.** A deletion before that first `stat` does not count for the time.

**Tests.** `TestMount/directory_existence`, `directory_times` and `listing_is_true_or_fails`.
