# A download in ranges joined two versions

**Found by** the gateway tester (a model).

**How it showed.** `aws s3 sync`, `aws s3 cp`, s5cmd, rclone and samtools exited with 0 and bytes of two versions, after an overwrite between two ranges.

**Cause.** The guard served every range for which it had no state. It had state only after a HEAD with the same User-Agent, until the last byte was
written to a socket, and until a restart.

**First fix, in 0.4.0.** The guard failed closed. Without evidence about the client it asks the catalog
whether the key had another version within the retention. If the table evicts an unfinished download, the evidence for that client and key is void until that download would have expired.

- Rejected: a flag in the lookup's reply. Earlier clients hash the reply as they decode it, so a new field would break their quorum.
- Rejected: serving the old version to a client that has read it. A new process of that client would get stale bytes.
- Rejected: refusing such ranges for ever after an overwrite. Only that covers a pause of any length, because the requests of a paused process equal those of a new one.
  It would make the key unreadable for samtools and the AWS CLI 2.9.

**Cost.** A client's first range of a key without a HEAD takes one more catalog query, beside its fetch. After an overwrite, a client that never opens the key (`curl -r`, a browser)
gets 412 for the retention, and a program that had read only a part gets it once. In catalog format 4 a bucket records the time of its recent purges. Until an upgrade has ended,
a query that fails for 2 s is replaced by the version's age.

**What it left.** Versions still joined after a pause beyond the retention and a change of gateway, after another process's HEAD, in a file that stayed open, and in a second pass.
After a stale `stat`, s3fs-fuse copied only a prefix of a grown file, and so truncated it.

**Second fix.** [The client's token pins the download](../../decisions/pinned-ranges.md), and the guard is gone. That is the option rejected last above, made usable by tokens.

**Tests.** `internal/gateway/ranges_test.go`, `TestGateway/prefix-copies`, and `TestInterop/healthy/overwrite_during_downloads`, whose unpinned bucket is the negative control.
