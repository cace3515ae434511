# A write-only client could not complete its own upload

**Found by** the tester of the clients (a model).

**How it showed.** After 4,096 other uploads had started and ended, the completion got AccessDenied.

**Cause.** The client kept the metadata of ended uploads, which evicted that of the unfinished one.

**Fix.** A completion or an abort removes its entry.

**Cost.** None.

**Tests.** `TestEndedUploadsDoNotEvictWriteOnlyUpload`.
