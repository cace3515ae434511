# What sync may reuse

## Problem

`sync` took size and time as the identity of a file, and the name of a partial download as the truth about its bytes. Two downloads shared one
partial file, a resumed upload mixed two files, and swapped samples were "unchanged". Each ended with exit code 0.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The sealed checksum | S3's `x-amz-checksum-sha256`: whole up to 64 MiB, otherwise per part and composite. The gateway already stores, hides and serves it, so objects from S3 clients compare without a download too. A resumed part is reused if its checksum matches, which replaced the description of the source. | A private BLAKE3 of the whole file: faster, but a second format, and parts would need their own. |
| A resumed download | The name of the partial file holds the version, and the length and XXH3 of its bytes. That also replaced the fsync per 32 MiB. | The sealed checksum: objects from `put` and most S3 clients have none, and damage would show only after the rest was downloaded. |
| Concurrent downloads | Each has a random name. Continuing a file takes its lock and renames it, and writes are by position, so a file system without locks gives a refusal at worst. | One lock per directory: NFS may ignore it, and it serializes unrelated runs. |
| "Changed since its upload" | The inode number and change time are sealed, and compared for equality. | Comparing the change time with the commit: it needs two clocks to agree, and misses two directories that swap names. It remains for objects without the stamp. |
| The same for a download | An extended attribute with the version and the time. | A downloaded file always changed after its upload, so that rule would read a whole mirror on every run. |
| An open file | A failed file, with exit code 1. `put` of one named file still only watches it, because scripts pass a temporary file that they hold open. | Exit code 0: a job would then delete the run directory. |
| A purged key | A marker in the catalog, checked before the upload and again by the commit. | The audit log: it expires, and a lab cannot read it. |

NFS and SMB refuse a read lease that their server has not delegated, with the same error as for an open file. Taken at its word, that would skip every
file of a network share, so those file systems count as "cannot tell". This is from the kernel's source as remembered, and was not run on a share.

`put` seals the mode but no checksum: SHA-256 on one core would limit a single stream.

`--exclude` gave the same files as rclone 1.60 for 26 patterns.
