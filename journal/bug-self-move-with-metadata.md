# A move onto itself with new metadata deleted the object

**Found by** the lead developer (a model).

**Symptom.** `s5cmd mv --metadata run=7 s3://B/d/k s3://B/d/` deleted the only copy.

**Cause.** s5cmd copies and then deletes. Its copy equals that of `s5cmd cp`, which is a valid update of the metadata.

**Fix.** The gateway remembers such a copy by the AWS SDK for Go 1 for 10 minutes, and refuses that client's next delete of the key.

**Cost.** `s5cmd rm` after such an update must be repeated once. A delete that goes to another gateway is not covered.

**Test.** `TestGateway/self-move`.
