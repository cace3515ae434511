# Downloads replaced newer local files

**Found by** the command-line tester (a model).

**Symptom.** `sync --update` discarded an edit that was made during the download, replaced a file that was open for writing, and under EMFILE replaced
newer files and their modes. `get -r` replaced a link that left the directory.

**Cause.** Every error of `stat` counted as a missing file, and the destination was examined only before the transfer.

**Fix.** `inspectDestination` records the state once, before the lookup of the key, and only ENOENT means missing. The rename checks that state again.
On Linux it uses `RENAME_NOREPLACE`, or `RENAME_EXCHANGE` with a check of the displaced file. A destination that has got the same contents meanwhile
is no error, so concurrent downloads succeed. A link is followed within the directory, and one without a target is refused. An error while reading an
access control list no longer drops the list.

**Cost.** A few system calls for each file, and the new refusals above. Without `renameat2`, as on NFS, a change between the last `stat` and the
rename is still lost.

**Tests.** `TestDownloadKeepsConcurrentLocalWrite`, `TestRenameDetectsChangeAfterTheLastCheck`, `TestDownloadKeepsSymbolicLinks`.
