# `sync` refused an unchanged large file

**Found by** a model that measured uploads from tmpfs.

**Symptom.** A file above 64 MiB failed with "the file changed", wherever the change time is unreliable or writers cannot be detected: tmpfs, FUSE, NFS, Lustre, another user's file.

**Cause.** Such a file is read a second time. That pass began where `PutPart` had left the offset, at the end of the part, and so hashed no bytes. The tests of
the second read used `put`, and those of parts used a file that needs none.

**Fix.** Each part is rewound first. `put` reads twice before the upload, from the start, and was not affected.

**Test.** `TestSyncStoresUnchangedLargeFileThatNeedsASecondRead`
