# A server rewrote a delete mark that it already had

**Found by** the tester of the operator's tools (a model), by reading.

**Symptom.** Each repeated mark cost two syncs under one mutex. With many buckets on slow disks, the repetitions of a broadcast could therefore miss its 2 s as the first attempt did. The rewrite was reproduced, and that overload was not.

**Cause.** `MarkDelete` always replaced its file.

**Fix.** It returns at once if the file has the mark, and this process's last write of the file succeeded. After a restart or a failed write, the rename may be unsynced, so it writes again.
It still takes no context: a write that ends after the timeout lets the next attempt succeed.

**Cost.** None.

**Test.** `TestRepeatedDeleteMarkWritesOnlyUntilDurable`
