# A multipart upload kept the MD5 of other contents

**Found by** the tester of the clients (a model).

**Symptom.** `s3cmd put` was interrupted, the file was edited, and `put --continue-put` stored the new bytes under the old MD5. rclone could not download the object, and
`rclone move --checksum` deleted a file with the old contents. `s3cmd --encrypt` also sent a wrong MD5.

**Cause.** The gateway did not hash an upload for which rclone or s3cmd had sent an MD5. A multipart copy then stored that value as a computed one.

**Fix.** The gateway hashes such an upload at any size, like such a PUT. A copy inherits only a computed MD5, and is hashed otherwise.

**Cost.** The parts of rclone and s3cmd are read back too, also above `--md5-size-limit`.

**Test.** `TestGateway/claimed-md5`.

**Later.** A gateway without the `read` grant, and earlier releases, still stored only the uploader's MD5. No uploader's MD5 is passed on any more: the gateway
[computes a missing one on demand](multipart-upload-without-md5.md#objects-that-are-stored-without-one), so `--md5-size-limit` applies to these uploads too.
