# `sync` sealed the SHA-256 of no bytes for a file with a stated size of 0

**Found by** the tester of public bug reports (a model).

**Symptom.** boto3 rejected the download of a file that came from procfs.

**Cause.** The checksum covered the stated size, and the upload read to the end.

**Fix.** The checksums are computed from the bytes that are sent.

**Cost.** None.

**Tests.** `TestUploadsSealChecksumsOfTheStoredBytes`.
