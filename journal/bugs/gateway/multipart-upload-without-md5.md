# A large object had no MD5

**Found by** the gateway's developer (a model).

**Symptom.** rclone and s3cmd took a changed file of equal size for stored, and `rclone move --checksum` deleted it.

**Cause.** MD5s of parts cannot be combined, and a PUT above 16 MiB was not hashed.

**Fix.** The gateway hashes every PUT and copy. It reads the parts of an upload back in order while the upload runs, and the completion hashes the rest. A repeated completion continues that work.
Hashing on rclone's first HEAD was rejected, because rclone sends one for each object of a listing. A placeholder that never matches would fail every download.

**Cost.** An upload is limited to the speed of MD5, and each part crosses the lab's link a second time, in the other direction. One upload of 400 MB on a busy machine went from 2.0 to 4.1 s with s5cmd, and from 5.5 to 7.4 s with the AWS CLI.
A completion that is kept alive with white space lacks the version ID. The library has the new method `HashPart`.

**Test.** `TestMultipartUploadHasMD5OfItsListedParts` and `TestGateway/computed-md5`. For the keep-alive, `TestSlowCompletionExceedsReadTimeoutOfArrow` and `TestKeepAliveOfCompletionDependsOnClient`.

## Objects that are stored without one

That left parts through a gateway without the `read` grant, the Go package, `--md5-size-limit`, and objects of earlier releases.

| Option | Covers | Cost |
|---|---|---|
| Servers let the writer read a share with its write token | Only new write-only uploads | A second way to be authorized for a read, and tokens that outlive their write. Parts cross the link twice |
| Hash the request bodies, and refuse an upload that is out of order | The same | A repeated part fails a sequencer's whole upload |
| A placeholder on HEAD only | All | `rclone md5sum` is wrong, and a copy to another remote fails its check |
| **Hash when rclone or s3cmd asks** | All | One read of the object per gateway process |

The last, which was first rejected for its cost, is the only one that leaves no loss, and it gives a write-only grant no new right. Such a gateway refuses every HEAD, so those programs skip nothing through it.
The hash's state is cached, so a client that times out continues it. A ranged GET does not wait for it, and the audit log records the read.

**Cost.** `rclone lsl`, `sync` and `mount` send a HEAD for each object unless they get `--use-server-modtime`. Over a bucket without MD5s, they read all of it once.

**Tests.** `TestWriteOnlyMultipartUploadHasRightMD5`, `TestMissingMD5IsComputedOnceAcrossAbandonedRequests`, `TestGateway/stale-md5`.
