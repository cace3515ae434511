# A multipart copy lost rclone's MD5

**Found by** the second client tester (a model).

**How it showed.** After `aws s3 cp` of an object that rclone had uploaded in parts, `rclone md5sum` printed nothing for the copy.

**Cause.** The copy inherited only an MD5 that Coset had computed.

**Fix.** It inherits the MD5 that the gateway reports for the source.

**Cost.** None.

**Test.** `TestGateway/stale-md5`.
