# A large object had no MD5

**Found by** the gateway's developer (a model).

**Symptom.** rclone and s3cmd took a changed file of equal size for stored, and `rclone move --checksum` deleted it.

**Cause.** MD5s of parts cannot be combined, and a PUT above 16 MiB was not hashed.

**Fix.** The gateway hashes every PUT and copy. It reads the parts of an upload back in order while the upload runs, and the completion hashes the rest. A repeated completion continues that work.
Hashing on rclone's first HEAD was rejected, because rclone sends one for each object of a listing. A placeholder that never matches would fail every download.

**Cost.** An upload is limited to the speed of MD5, and each part crosses the lab's link a second time, in the other direction. One upload of 400 MB on a busy machine went from 2.0 to 4.1 s with s5cmd, and from 5.5 to 7.4 s with the AWS CLI.
A completion that is kept alive with white space lacks the version ID. The library has the new method `HashPart`.

**Test.** `TestMultipartUploadHasMD5OfItsListedParts` and `TestGateway/computed-md5`. For the keep-alive, `TestSlowCompletionExceedsReadTimeoutOfArrow` and `TestKeepAliveOfCompletionDependsOnClient`.

**Still open.** `TestKnownBugWriteOnlyMultipartUploadHasNoMD5`. MD5 needs the bytes in order, and parts arrive in any order. A gateway without the `read` grant cannot read them back, has bounded memory,
and must write no plaintext to disk. Objects that were stored without an MD5 get one only by a copy.
