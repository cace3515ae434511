# A HEAD before an overwrite made the next download fail

**Found by** the second client tester (a model).

**How it showed.** With one boto3 client, `head_object`, `upload_file` of another size and `download_file` ended in 412.

**Cause.** The two HEADs used different pooled connections, so the first counted as another process's download.

**Fix.** A program's own write ends its openings that have read no bytes, if the write's connection existed at the time.

**Cost.** A second process of that program is unprotected if a whole overwrite and a HEAD fall between its own HEAD and its first range.

**Test.** `TestGateway/pooled-connections`.
