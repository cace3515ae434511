# The writer of extents

This entry covers the client's side of [extents](new-formats.md#extents). [The client's README](../../internal/client/README.md#extents) describes the result.
All runs shared 32 cores with other work, at a load of 80 to 500. So counts and CPU time are given, and the CPU time is inflated. No wall time here is a result.

## Problem

At 790e806 each S3 part was a segment, with its own sync on 75 disks and its own catalog entry: 209 seeks per server and GB. The gateway read every part back for the MD5.
A long stream was one share of unknown length, which a full placement or a rolling restart could end.

## What is kept until a commit

| Option | Memory per piece of 8 MiB while it waits for the sync and the commit | Verdict |
|---|---|---|
| The encoded shares, which are decoded after a failure. This was the design | 14.5 MiB, and the plaintext too while the MD5 waits | Not built |
| **The plaintext.** A share is freed when its server answers | 8 MiB | Chosen. It needs no decoder, and reuses the batches of ordinary segments |

An unanswered message is sent again with the same bytes. Any other failure drops the server from the extent, so no row is encoded twice; `segment.ExtentEncoder` also refuses that.

## Memory

A reader reserves a whole piece before it reads. Growing by chunks would let 100 bodies each fill a part of a piece, and flush them all short. If the input delivers nothing for 100 ms
or needs a second for the piece, and others wait, the piece ends early and the reader keeps one chunk of 679 KB. Its next piece is as long as it managed, and doubles from there.

Pieces take at most 5/8 of the limit, falling to 1/4 as reads become the majority of the transfers. That was added after a reading of the code showed that two uploads could hold the whole budget.

The budget was to get one `Reserve` call. It has one more kind of reservation instead: the reads' rules were being changed at the same time, and streams before the end of an upgrade still use the old ones.

| s5cmd, 100 files of 21 MB in parts of 5 MiB, 5 at a time | Limit | Peak resident | Read back |
|---|---|---|---|
| 100 files at once, beside an upload in reverse order whose first part stalls for 25 s | 256 MB | 209 MB | 17% |
| 100 files at once | 1 GB | 757 MB | 14% |
| 40 files at once | 1 GB | 600 MB | 0 |

The read-back begins when there are more requests than the gateway admits, 217 at 1 GB: the next part then waits for admission for longer than the hash waits for it.

## When to sync

`make bench-disks`, phase `write`: one upload at a time, 10 parts of 8 MiB in flight, 20 ms between zones. The figures include the voters' disks and the probes.

| Rule | Gateway's limit | Files | Syncs per round of 10 parts | Flushes; seeks per server and GB |
|---|---|---|---|---|
| 790e806, from the issue | 512 MB | | 10 | 208; 209 |
| When no piece is about to arrive, or at 56 MiB | 512 MB | 50 to 450 MB | 2, of 7 and 2 parts | 45; 96 |
| The same at 96 MiB | 512 MB | the same | 2, because the memory holds 9 parts | 47; 102 |
| The same | **1 GB** | the same | 1 | 30; 69 |
| The same | 1 GB | 1 GB | 1 | 23; 50 |

That is why the default limit is now 1 GB, and the library's 256 MiB. A limit that follows the machine's memory was rejected, because it would also have to follow containers.
In the last row the extent's 13 syncs are 26 seeks, and a file's metadata, head and directory entry about 5. The rest is the voters and the background, which grows with the duration of the run.
**The target of 40 was not met in these runs.** A client with 10 parts in flight cannot go below 12 syncs per GB. [Two later rules](sync-groups.md) keep it there.

The first threshold was meant to overlap one group's commit with the next group's transfer. It doubled the syncs and gained nothing that showed: a round took about 100 ms to send, 100 ms to sync and 65 ms to commit.

## The MD5

The pieces of the next part go to the hash at once. Those of later parts stay in memory, within 3/8 of the limit, and beyond that their readers wait. The state after each part is kept, so a failed
attempt costs nothing. A repeated part is hashed from the state before it, and if that gives the same state, the later parts stay valid.

| 1 GB at default settings | Read back | Gateway's CPU-s per GB | The study's figure for 790e806 |
|---|---|---|---|
| aws | 0 | 8.8; 9.9 in an earlier run, with a copy for the checksums | 11.8 |
| s5cmd | 0 | 10.0 | 13.6 |
| rclone | 0 | 9.9 | 14.9 |

With aws that is MD5 1.6, the kernel 1.2, the request's SHA-256 1.1, the code 1.1, copies 0.8, GCM 0.7, BLAKE3 0.5 and the CRC 0.2. **The target of 7.5 was not met under this load.**
s5cmd and rclone send a Content-MD5 with each part, which costs a second MD5. Two MD5s of the same bytes could share one pass, as MD5 is bound by latency; that needs assembly and was not tried.

`coset put` hashes on its own goroutine from the same buffers, and took 7.0 to 8.5 CPU-s per GB.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| Ten small parts timed out | A server answered an append only after the earlier ones, and the window let later, smaller batches pass. They filled it | Batches leave in order; `window.Sequence` |
| A stream stalled for 30 s after a restart | A server that had lost its unsynced rows waited for them | A share without its first range waits 2 s |
| A new gateway cut its first 10 parts into 43 pieces | Pieces were sized by the link's rate, which is only a lower bound until the link is full | The rate counts only while the link has a queue |
| botocore's interim responses would have stopped | They were sent from `Read`, and a body is now read long before it is stored | A timer sends them |

## Not done

- A stream's last `ExtendUpload` could be part of its commit, which would save two round trips. The field existed and was removed: the head waits for the MD5 anyway.
- Until a cluster's upgrade has ended, parts and streams are single segments. The read-back of a failed stream is deleted, so one above 16 MiB then fails if it loses the write rule.
- The mix was run only scaled down, at a load of 500, where it gave 0.6 to 0.8 of MinIO. Its CPU time fell from 21 s per GB at 512 MB to 17 at 2 GB. Small messages of reads dominated the profile.
