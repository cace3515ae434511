# `rclone move --checksum` deleted the only copy of a changed file

**Found by** the tester of public bug reports (a model).

**Symptom.** A file that `sync` had stored was corrected without a change of size. rclone called it equal, and deleted it.

**Cause.** `put` and `sync` sealed no MD5, so the gateway sent none and rclone compared only sizes.

**Fix.** Both seal `content-md5` of the bytes that they send, at every size, also for a stream and for parts. A size limit was rejected, because the
loss would remain above it.

**Cost.** One file is read sequentially, at the speed of MD5. For 512 MiB on a loaded 32-core machine with 75 local servers, in 3 runs each, `put`
took 1.2 to 1.4 s (before: 0.6 to 1.0 s) and `sync` 2.8 to 3.3 s (2.3 to 2.9 s). Each used 0.6 to 0.9 s more CPU time.
On a quiet machine, in three alternating runs against dea6961 on tmpfs, a `put` of 1 GB took 2.14 to 2.22 s (0.52 to 1.18 s), and a `get` to a pipe 1.41 to 1.56 s (1.45 to 1.66 s).

**Tests.** `TestUploadsSealChecksumsOfTheStoredBytes`.
