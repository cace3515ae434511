# A crash of the mount left a renamed directory under two names

**Found by** a tester (a model).

**Symptom.** After a crash or an outage during `mv old new`, both directories had a part of the files for good. A repeated `mv` put the rest into `new/old`.

**Cause.** Each key is moved by its own commit, and only the mount's memory knew of the rename.

**Fix.** A [local journal](../../decisions/mount.md#times-and-directories) precedes the first move, and the next mount completes the rename. A failed undo is repeated until the outage ends, and includes the moves with an unknown outcome.

**Cost.** Three local fsyncs for each rename of a directory. The journal has the names of its files until the rename ends.

**What remains.** Other clients see both names until then. A machine that loses its disk, or a user without a writable configuration directory, needs `coset mv -r`. A completed rename does not restore the directories' times.

**Tests.** `TestMount/next_mount_completes_a_rename`, `TestFailedRenameIsUndoneAfterTheOutage`

A tester then showed that the replay moved a file again which its owner had moved back, because size and time survive any move. It now moves only the versions that the journal names, and none once a file has come back.
So a crash during the undo of a rename leaves the directory split. The test is `next_mount_keeps_a_later_move`.
