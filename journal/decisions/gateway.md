# The S3 gateway

All figures are from one 32-vCPU machine that ran the 75 servers, the gateway and the S3 client. Those marked *loaded*
were taken while other jobs kept its load average at 250 to 400: their byte counts and memory hold, their times do not.

## Verifying signatures with a library

Signing libraries are written for clients, which choose the signed headers. A server must sign what the client chose.
We read the source of three:

| Library | Obstacle |
|---|---|
| `aws-sdk-go-v2/aws/signer/v4` | Never signs `content-length: 0`, always adds `x-amz-date`, and has no trailer signature. |
| `smithy-go/aws-http-auth` | Takes header rules, but hex-encodes every payload hash except `UNSIGNED-PAYLOAD`, so it cannot sign `STREAMING-*`. |
| `minio-go/pkg/signer`, `s3utils` | Exposes the signing of an arbitrary string, and S3's path and query encodings. |

The gateway uses the third, and joins the canonical request itself. Chunks are hashed as they stream and are never
buffered: unverified bytes reach the encoder, but nothing commits before the reader has returned `io.EOF`. A test that
flips each byte of a signed body found one gap: `strings.TrimSpace` removed a vertical tab from a trailer value.

## Checksums of multipart uploads

CompleteMultipartUpload may carry checksums of the parts and of the object, and must verify them quickly on any
gateway. The catalog may hold none of them.

- Reading the parts again takes as long as a download.
- Putting the checksum into the part's ETag needs no state, but clients log ETags, and ListParts could not rebuild it.
- Chosen: each part seals its checksums in its own trailer. The completion combines them (CRCs by polynomial
  multiplication, others as a digest of digests). The gateway that received a part caches them under the part's random ID;
  another gateway reads one trailer per part, 16 at a time.

## MD5 for rclone and s3cmd

With random ETags, both skip a changed file of equal size unless they find an MD5 in the metadata. MD5 is slower than
everything else on the write path, so computing it always would set the speed of every stream. The gateway computes it
when the client sent one, or up to 16 MiB, which covers every single-request upload of the AWS CLI. s3cmd turned out
to send no User-Agent at all, so that is how it is recognized.

## Hashing beside the upload

A 1 GB PutObject on an idle machine, in MB/s; SHA-256 alone runs at about 1,550 and MD5 at 700.

| Design | SHA-256 | MD5 |
|---|---|---|
| Hash in place: goroutines follow the socket inside each `Read`, without a copy (commit e1acea0) | 783 (685 to 799) | 451 (449 to 480) |
| Copy 256 KiB pieces, one goroutine per piece, chained by channels (commit d5e48c5) | 860 (853 to 878) | 522 (502 to 535) |
| Copy the pieces to a queue that one goroutine drains (chosen) | not measured idle | not measured idle |

The first design leaves the hash idle between reads, while the client encodes. The second lost about 0.5 s per GB with
either hash, which is 130 us per piece. Our guess is a thread wake-up: closing a piece's channel readies both the writer
and the next piece. In a *loaded* microbenchmark, the third reached 0.84 and 0.90 of MD5 alone against 0.82 and 0.83 for
the second (a third pair of runs was spoiled by noise), so the guess is not confirmed. A deeper queue is the next thing to try.

Without any checksum, one stream reaches about half of the Go client's speed (1,292 against 2,547 MB/s to write, 1,650
against 2,964 to read). We did not separate the gateway's socket from the benchmark's client, which generates or verifies
the bytes on the goroutine that also uses its socket. Later we did: against a server that stores nothing, that client reaches
1,329 and 2,052 MB/s, and the gateway 0.92 and 0.71 of that. With `curl -T`, curl itself used a whole core, most of it in
`tcp_sendmsg`. So one connection is the limit. A download's extra copy is a sixth of its goroutine's time, and was left. In a profile of small requests, the HTTP and S3 layers took about
8% of the gateway's CPU time and signatures 1.3%; the rest was the client library and the runtime.

## What a region query fetches

htslib asks for `bytes=N-` and drops the connection. Share bytes fetched for a 100-base query of a 74 MB BAM, with
samtools 1.16 and no cache (mean of 20 queries, 3 runs):

| Version | MB per query |
|---|---|
| Read-ahead of 4 times the bytes written to the socket | 25.6 to 28.7 |
| With `TCP_NOTSENT_LOWAT` of 128 KiB | 6.5 to 6.6 |
| The same with a read-ahead factor of 1 | 2.2 to 2.3 |
| Factor 4; `TCP_NOTSENT_LOWAT` and writes of 32 KiB, for the first 2 MiB only | 3.7 to 4.2 |
| The same with a factor of 1 for the first 2 MB, and other changes to the client in between (chosen) | 1.0 to 1.1 |

We had assumed that the read-ahead ramp was enough. It was not: the kernel accepts megabytes that the client never
reads, and the ramp took them for progress. The socket option ends after 2 MiB, so long streams keep their buffers.

## Memory

Each transfer may overdraw the client's budget by one small batch, so the gateway must bound the number of transfers.
A plain semaphore fails in three ways, each now handled:

1. htslib leaves responses open and unread, and would hold every slot. Cutting such a response off is not an option,
   because bcftools then exits 0 with missing records. A download that is blocked for a second is therefore suspended:
   it frees its reader and its reservation, and reopens the pinned version later. This costs one copy per byte,
   because the reader's own buffer cannot be lent to a blocked write.
2. Slow but steady readers never block for a second. They take turns of one second while others wait.
3. 9,000 open-ended ranges at once, none of them read, took 742 MB of a 512 MB budget, and 7,432 of them waited a minute
   for a 503 (*loaded*). With a limit of 1,000 long downloads, the other 8,000 are refused at once and the peak was 495 MB.

## Failed uploads of htslib

A reset on the completion makes samtools exit 1, but not bcftools. The one refusal that is known in advance, a taken
key in a write-once bucket, is now given to htslib on its first request, where bcftools does fail. Other clients still get
it from the completion, because `aws s3 cp --no-overwrite` expects a 412 there.

## Public ACLs

Accepting `x-amz-acl: public-read` and ignoring it would let several presigned-URL tests of ceph/s3-tests pass, because
their set-up sends it. It would also be a silent success, so it gets NotImplemented.
