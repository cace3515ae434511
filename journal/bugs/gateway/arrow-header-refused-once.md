# Arrow gets one 412 when it reads a file again in another way

**Found by** the fifth client tester (a model).

**Symptom.** A process read a Feather file as a dataset. After an overwrite, its first `feather.read_table` got 412. The second passed.

**Cause.** A range with the first byte shows a [new read](arrow-reread-refused.md) only if the earlier read has got that byte.

**Why it is open.** No change was tried. A process that keeps the file open after its footer, asks for the key's size and then reads the header sends the same requests: a HEAD, and a range at offset 0.
To serve that range would join two versions.

**Test.** `TestKnownBugArrowIsRefusedHeaderAfterReadWithoutIt`.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
