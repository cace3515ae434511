# rclone and s3cmd got the MD5 of earlier contents

**Found by** the tester who tried public bug reports of other stores (a model).

**How it showed.** A program overwrote an object and passed on its user metadata. `rclone check` found no difference, and `s3cmd sync` kept the old file.

**Cause.** The gateway preferred the MD5 in the user metadata to the one that it had computed.

**Fix.** It sends its own, and computes one for every PUT or copy that carries such an entry. It cannot for a multipart upload, so there it withholds an entry that
another program has sent. A whole multipart copy inherits its source's MD5. Other multipart uploads still have none: that would need a second read of the object during the completion.

**Cost.** Such a PUT or copy is limited to the speed of MD5 at any size.

**Tests.** `TestGateway/stale-md5`.
