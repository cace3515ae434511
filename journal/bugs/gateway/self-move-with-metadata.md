# A move onto itself with new metadata deleted the object

**Found by** the third client tester (a model).

**Symptom.** `s5cmd mv --metadata run=7 s3://B/d/k s3://B/d/` deleted the only copy. So did `s3cmd mv --mime-type`, and a move in parts by s3cmd or the AWS CLI that did not send the metadata back exactly.

**Cause.** A move copies and then deletes. With other metadata, its copy equals a valid update of the metadata.

**Fix.** The gateway remembers such a copy for 10 minutes, and refuses that client's next delete of the key, unless the User-Agent shows another command than a move. Refusing the copy would break every update of a large object's metadata.

**Cost.** After an update by s5cmd, by `s3cmd modify`, or by an AWS CLI that does not name its command, that tool's `rm` must be repeated once. A delete that goes to another gateway is not covered.

**Test.** `TestGateway/self-move`.
