# Mutations ignored a condition, or acted on another target

**Found by** the gateway tester and the tester who tried public bug reports of other stores (a model).

**How it showed.** These changed a key and succeeded: `If-Unmodified-Since`, an empty `If-Match` or `versionId`, a condition on CreateMultipartUpload, a PUT with `Content-Range`,
a part number listed twice, a carriage return in a key of DeleteObjects, and a host with a dotted bucket name. A copy to an empty key got 200 from CreateBucket.

**Cause.** Each handler read the headers and elements that it knew, and nothing looked at the rest. The check of the host tried only its first label.

**Fix.** One table says which operation applies which limiting header, and anything else is refused. Every XML body is checked for unknown and repeated elements.
The conditions of CreateMultipartUpload are sealed and applied at the completion, because minio-go sends them there. The tags of CreateBucket stay ignored: they limit nothing.

**Cost.** New 400 and 501 answers. s3cmd cannot delete a key with a carriage return in a batch. The test of ceph/s3-tests that lists a resent part twice should now fail; it was not run.

**Tests.** `TestGateway/mutation-limits`, `/upload-conditions` and `/virtual-hosts`.
