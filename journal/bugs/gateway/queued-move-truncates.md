# A queued move stored a prefix of a newer version

**Found by** the third client tester (a model).

**Symptom.** `aws s3 mv --recursive` reached a key over 5 minutes after it was overwritten with a longer file. It stored the first 9 of 20 MiB, and deleted the source.

**Cause.** The client takes the size from its listing. The completion refused a prefix only within the retention.

**Fix.** It always refuses an unvalidated prefix from `aws s3`, rclone and s3cmd, which copy only whole objects. For other clients, a gateway [remembers the size that it has listed](range-after-long-pause.md). Refusing every prefix would break programs that truncate an object by a copy.

**Cost.** `s3api` of an AWS CLI that does not name its command must send `--copy-source-if-match` to copy a prefix.

**Test.** `TestGateway/prefix-copies`.
