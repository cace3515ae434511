# A rename on a mount lost keys, tags and the modification time

**Found by** a tester (a model).

**Symptom.** `mv` of a directory deleted a file that was stored meanwhile, and dropped tags, metadata and former names. `mv` of a file made it new for make. `touch` had no effect.

**Cause.** A directory got EXDEV, so `mv` copied and deleted. The only time of a version was that of its commit.

**Fix.** Each key is moved with the library's move. Catalog format 6 has a [file time](../../decisions/mount.md#times-and-directories).

**Cost.** The voters see the times that programs set. A renamed directory gets a marker, as does each one in it.

**What remains.** The rename of a directory is not atomic.

**Tests.** `TestMount/directory_rename`, `file_times`, and `TestMoveKeepsTheFileTime`.
