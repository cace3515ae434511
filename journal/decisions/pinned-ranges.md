# The client's token pins a download

## Problem

S3 clients read a large file in several requests, and most of them send no validator. If the key is overwritten between two
requests, the client joins two versions and exits with 0. Release 0.4.0 tracked downloads in the gateway's memory (728 lines) by access key,
address, User-Agent, connection and process. It was wrong in both directions:

| Case | Result in 0.4.0 |
|---|---|
| A pause beyond the retention, then another gateway or a restart | AWS CLI 2.9, s5cmd, Arrow and samtools exit with 0 and mixed bytes |
| Another process opens the new version; a file stays open; a second pass | Mixed bytes |
| zarr, Polars, `rclone mount` and s3fs-fuse after an ordinary overwrite | 412, up to 181 s |

No repair of the tracking can work: without state in the request, a resumed reader and a new one send equal requests.

## Channels that return state

| Channel | Result, with eight clients |
|---|---|
| Cookie; 307 to a version's URL | No client keeps it |
| `If-Match` | Only boto3 1.43 and the AWS CLI 1.45 and later send it |
| Session token | All send it with every request |
| `credential_process` | Runs once per process, and once per Arrow filesystem. htslib lacks it |
| 400 with `<Region>` | htslib opens the file again, and signs every request of that open file with the region |

## The rule

The catalog gives each command an increasing **position**. A lookup returns, with the current version, `OtherVersionUntil` (the key has had
no other version after that position) and `HasPredecessor` (it has ever had another). `internal/gateway/readpin` serves a range, a part by number,
or a part copy with a range, only if one of these holds. Anything else gets 412.

| | The request | Why two served ranges cannot come from two versions |
|---|---|---|
| 1 | names the version: a version ID, one ETag in `If-Match` or `If-Range`, or the signing region `coset-version-ID` | The name is the same in both. |
| 2 | has a token with the position P, and `OtherVersionUntil` ≤ P | Every lookup that follows the token sees at least the state at P. If the first response came from v1 and the second from v2, then v1 was current after P, so v2 has `OtherVersionUntil` > P. |
| 3 | is a presigned URL, and 2 holds for the position at the end of its signature's second | As 2. See below for the first lookup. |
| 4 | has no token, and `HasPredecessor` is false | There was no v1. |
| 5 | has the token of the session that wrote the version, which has been current ever since | The process itself has changed the key between its two reads, as with a local file. |
| 6 | is in a bucket with `unpinned` ranges | No promise: each request is a read of its own. |

The first response may also be a HEAD, a listing or a whole GET: the proof needs only that it follows the token. No rule uses the gateway's
memory, so a restart or another gateway changes nothing.

- **Whole objects** need no pin: a GET without a range, an `If-Range` that does not match, CopyObject and a part copy without a range.
- **A closed range from 0 is guarded even if it covers the object.** Parallel ranges arrive in any order, so `bytes=0-8388607` of a shorter v2 can follow
  the later ranges of v1. The same holds for a suffix range and for `partNumber=1`. `bytes=0-` was exempt at first, until a tester (a model) joined two versions with a seek back to the start. A request with several ranges gets 501, as before.
- **412 precedes 416**, because a client may take 416 for the end of the file.
- **A date is no validator.** Two versions can share a second, and the leaders' clocks are not ordered.
- **Deletes.** A tombstone carries the position through a delete, a purge and the deletion of the bucket.
- **Undelete and promotion** count as a change, and end rule 5: the writer may have read the newer version meanwhile. An undelete of the last version and `coset rewrite` keep the bytes and the position.
- **A copy of a key onto itself** inherits its source's history, because the bytes are the same and its commit is conditional on that source. So `chmod` or a new modification time
  ends no read. Nor does it count as the copier's own write: that would admit a stale reader to another client's bytes.
- **The version ID `null`** names no version, and still selects a kept one while the key is deleted. Its lookup therefore reports the position of the write, not that of the delete.
- **Restores.** Positions skip the lost history, and every lookup returns `OtherVersionUntil` ≥ the restore's position. So all earlier tokens and URLs are refused.
- **Part copies** are refused at the part. Accepting them and checking at the completion that they cover one whole version would be sound for the bytes, but the
  upload's metadata, with rclone's MD5, comes from the client's earlier HEAD. The completion still refuses unnamed parts of two versions of one key, also in an unpinned bucket.
- **A part copy of the upload's own key** is the exception: s3fs-fuse sends one after it has created and filled a file. Its 412 is sealed in the part. The completion raises it and aborts the upload, unless the parts
  are exactly one version. That equals a CopyObject with new metadata: it commits only over that version, and keeps its MD5.

## Presigned URLs

`X-Amz-Date` has whole seconds. Pinning at its start refuses "overwrite, presign, download" for good. Pinning at its end joins versions if a read and an
overwrite both fall into that second. So the gateway pins at the end, and delays the URL's first lookup until the catalog has applied a command from 0.35 s after that moment: 0.35 to 2.4 s with equal clocks, depending on its next tick. Waiting only for the gateway's clock
would miss an overwrite that has its position but is not committed yet. A URL
that is over 30 s ahead is refused until then. A URL with a version ID, or in an unpinned bucket, does not wait. The token in a URL counts for rule 2, but not for rule 5: the URL's holder is not the writer.

## Tokens

A token is `coset1.` and a base64url CBOR map: the cluster, the position and a random session ID. It is not signed, because these claims confer
no right: a client that alters them can only spoil its own download. Readers ignore unknown map keys and further sections after a dot, which is where
an identity and its MAC will go. A token of another issuer or cluster counts as none. The catalog stores the session ID with the version (`WriterSession`). Sealed metadata was the first choice, but a program that
reads, edits and stores an object with its metadata would pass the ID on to other bytes.

`coset gateway credentials` is the `credential_process`. It asks the gateway for a token, or the cluster if that gateway is gone. Its `Expiration` is distant, because
Arrow otherwise fetches a new token between two requests, and joined versions in the prototype.

htslib's settings have the region `coset-version`. The gateway answers it with the 400 that names the current version. With static keys, its User-Agent gets the same answer
for an overwritten key. That only replaces a refusal, so safety does not depend on the name.

Without a configured key pair, the gateway derives one from the client certificate's private key with HKDF. It is the same after a restart or a renewal and on every gateway of that
identity, and whoever can compute it already has all of its rights. A random pair would need a file that gateways share. With `--keys`, no pair is derived.

The AWS CLI 2.9 and boto3 1.26 ignore `AWS_ENDPOINT_URL`, and would contact Amazon. A shell function would not reach subprocesses or boto3, so the settings replace botocore's
endpoint rules through `AWS_DATA_PATH`. Arrow 25 reads the variable only for URIs; `AWS_ENDPOINT_URL_S3` did not help a bare `S3FileSystem()` either.

## Results

A relay holds each client after its first bytes. The key is overwritten, the gateway is killed, another one starts on another port, and the retention ends.

| Client | Pinned bucket | A new process, with the dead gateway's settings | Unpinned bucket |
|---|---|---|---|
| s5cmd 2.3, Arrow 25, samtools 1.16 and 1.23.1 | 412, exit code 1 | Right bytes | Two versions, exit code 0 |
| AWS CLI 2.9 and 2.36, boto3 1.26 and 1.43, rclone 1.60 and 1.73 | 412, the command fails | Right bytes | Not run |

Arrow and boto3 1.26 were still refused after a pause of 16 minutes. Arrow receives an error into the range's buffer, so for a range of 10 bytes it reports only "Failed to flush response stream".
With a token, zarr, Polars, `rclone mount` and s3fs-fuse read their own overwrites. On an idle local cluster, `coset gateway credentials` takes 10 to 30 ms. The first request of
a new presigned URL took 1.0, 1.3 and 1.4 s, and the second 2 to 7 ms.

## What remains

| Case | Reason |
|---|---|
| A download that a new process resumes (`s3cmd get --continue`), or a file and its index | Each process, or open file, has its own pin. |
| An overwrite by a thread or a forked worker of the reading process | It has the same token, so its requests equal those of "write, then read", which rule 5 must serve. |
| Static keys, and an overwrite before the upgrade, in a history that a restore has lost, or whose tombstone has expired | The catalog has no record. Counting every such key as overwritten would end static keys. |
| A needless 412 for a presigned URL from before an outage of all voters | Positions lose the downtime, so the URL counts as that much older. A gateway keeps the positions of the URLs that it has served, which covers them until its restart. Adding the downtime by a wall clock would admit overwrites and late writes whenever that clock is wrong. |
| A presigned URL across gateways whose clocks differ by over 0.1 s, and an overwrite within that difference of its signature | Its only state is a time. |

## Cost

With static keys, the AWS CLI 2.9, s5cmd, rclone's parallel download, Arrow and `curl -r` get 412 for a key that was ever overwritten. A process with a token gets 412 for
what another one has overwritten since its start, so mounts need an unpinned bucket. Before catalog format 5 the catalog has no positions, and a new gateway refuses every range that does not name its version.
Rejected: serving the token's old version, which breaks "never older than the latest acknowledged version"; and tokens from the client's clock, as in the prototype, which are unsound when it is ahead.
