# Another user's unfinished download failed every `sync`

**Found by** the command-line tester (a model).

**Symptom.** In a shared directory, each run exited with 5 and left the hidden file.

**Cause.** The file was opened for writing only to lock it.

**Fix.** It is opened for reading, with a shared lock. A file that cannot be read or removed is named without an error, since its download may be
running. Only its owner continues a file.

**Cost.** None.

**Tests.** `TestUnwritableTemporaryFileDoesNotFailADownload`.
