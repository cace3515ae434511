# The targets for large files, and what stands in the way

Each row has a target, its limit and the designs that were measured. Unless a figure says "quiet", it is from 32 cores at a load above 1,000, where only counts and CPU time mean anything.

| Work | 790e806 | Now | Target | Limit | Source |
|---|---|---|---|---|---|
| The mix over MinIO's, quiet | 0.75 | 1.56 (0.72 to 1.66) | 1.5 | | [The manual](../../docs/benchmarks.md#the-s3-gateway) |
| Gateway CPU-s per GB with s5cmd: read | 2.6 (2.4 to 2.8) | 2.2 (2.0 to 2.6) | 3 | 1.8 | Below |
| The same: write | 9.9 (9.6 to 11.2) | 6.1 (5.8 to 6.5) | 7.5 | 5.5 | Below |
| The same in `make bench-disks`, quiet: read; write | 6.8; 18 | 6.4; 9.5 | | | Below |
| Read seeks per server and GB, quiet | 163 | 22 | 25 | 12 | [Earlier figures](../reviews/earlier-figures.md#modelled-hard-disks) |
| Write seeks | 191 in `make bench-disks` | **61** there; 36 to 46 in virtual time | 40 | 37 | [sync-groups.md](sync-groups.md) |
| Catalog per voter at 2 PB | 39 GB | 1.9 GB | 2 GB | 0.5 GB | 954 bytes per file of 1 GB; [manifests.md](manifests.md) |
| Round trips: cold put; cold get; part; completion | 9; 6; 3; 7 | 5; 4; 2; 2 | 5; 4; 2; 2 | 4; 4; 2; 2 | `TestRoundTripsAndConnectionsOfNewClients`, `TestRoundTripsOfMultipartUpload` |
| Peak memory with 100 uploads of 5 parts at once, at a limit of 256 MB | | 211 MB | 256 MB | | s5cmd, one run; `TestManyUploadsWithOneStalledPartKeepTheMemoryLimit` adds reversed parts and a stalled one |
| 4 KB reads per second over those of 790e806, quiet | 1 | **0.88 to 0.93** | 0.95 | | Below |

`TestPowerLossAtEachPointOfAnExtentsLife` and `TestPowerLossKeepsAcknowledgedParts` discard unsynced writes, and lose no acknowledged part.

## The gateway's CPU time

The two rows with s5cmd are medians and ranges of 6 transfers of 1 GB in 3 alternating runs, in parts of 8 MiB, 10 at a time, without TLS to the gateway. They count the gateway's process.

`make bench-disks` delays every connection inside the gateway's process: each byte passes a `net.Pipe` and a timer in chunks of 64 KiB. So its figures include the model, and cannot be compared with the target.
A saturated host also has no idle threads that spin, which lowers the first two rows by an unknown amount.

| Part of a profile from before the sync groups, in percent | Read | Write | What would remove it |
|---|---|---|---|
| MD5 of the file, and of each part for s5cmd's Content-MD5 | | 39 | One pass for both saves at most half. A part's check would then wait for all earlier parts |
| SHA-256 of the request | | 8 | Only the client can omit it |
| AES-GCM, of the rows and of TLS | 20 | 10 | VAES: 4.1 to 3.1 CPU-s per read GB in a prototype that changed Go's library |
| The code | 14 | 7 | |
| Row hashes and signatures | 12 | 6 | |
| System calls, with loopback's receiving side and the scheduler | 26 | 15 | Fewer messages: one batch per range took a read from 5.7 to 4.6 ([transfer-limits.md](transfer-limits.md#readahead)) |
| Copies in user space | 7 | 4 | Two thirds of a read's are in `crypto/tls`. The gateway's own lets a stalled download free its batch |

The limit is the sum of the arithmetic with one MD5 and VAES, and of the kernel's copies. Allocation and collection are not among the 80 largest entries of either profile.

## One file of 1 GB

The targets are aws, s5cmd and rclone within 25% of a null server or of one MD5, and `coset put` and `get` at twice MinIO with s5cmd where the MD5 allows. This is one run of the suite `gateway-tools-tmpfs` on a
quiet machine, in MB/s, with the sync groups but before their bound for fast disks. One MD5 cannot be split among cores, and ran at 650 MB/s on another machine, which limits every write.

| Client | Write | The null server, or MinIO | Over the limit | Read | The null server, or MinIO | Ratio |
|---|---|---|---|---|---|---|
| aws | 249 | 379 | **0.66** | 282 | 329 | 0.86 |
| s5cmd | 586 | 1,506 | 0.90 of the MD5 | 1,378 | 1,681 | 0.82 |
| rclone | 199 | 277 | **0.72** | 386 | 401 | 0.96 |
| The CLI, beside MinIO | 572 | 561 | 0.88 of the MD5 | 1,261 | 766 | **1.65** |

| Design, each alone in a prototype on 8 cores | Before | After |
|---|---|---|
| The MD5 from the request bodies, at 20 ms: aws; s5cmd; rclone | 11.0; 7.0; 13.7 s | 7.4; 4.6; 11.5 s |
| The MD5 of `coset put` on its own goroutine | 2.9 s | 2.5 s |
| VAES, not adopted: CPU-s per GB of `coset get`; `put` | 4.1; 7.2 | 3.5; 6.5 |

What stands in the way of an upload is that S3 clients send nothing while their parts wait for the sync and the commit, which is [half of a round](transfer-limits.md#writes-wait-for-their-acknowledgement) at 10 Gbit/s and 20 ms.
A null server answers at once. Acknowledging a part earlier would break the promise for it. `coset get` writes its file through one inode's lock, and [parallel writes and a mapping](large-files.md#what-did-not-help) did not help; it was not profiled again.

## Write seeks

The limit of 37 is [counted there](sync-groups.md#limit), beside six designs. What exceeds it is the short last round of a file, and the rounds that the window or the memory cuts (inferred).
[extent-store.md](extent-store.md#what-remains) has the designs on the server. Files of 250 MB cannot reach 40: their 5 seeks each are 20 per GB, beside the 24 of the syncs.

## Reads of 4 KB

A read is 8 lookups and 54 requests for shares. If the cores bind it, the limit is the rate of 790e806 less the work that this release adds to a lookup.

| Percent of all CPU time, in one profile of 40,000 reads each | 790e806 | Before | Change |
|---|---|---|---|
| The client | 32.9 | 31.7 | Tables of servers by slot, in place of `sync.Map`, whose lookups were 1.2 |
| Decoding the requests for shares | 2.7 | 3.4 | `shareapi.DecodeReadRequest`: no reflection and one allocation. The optional generation had added a second pass |
| The voters' lookups | 10.0 | 12.6 | None |
| All | 100 | 104 | |

Afterwards, in one profile each, decoding took 0.27 CPU-s against 1.62 in 790e806, and the cached reads of shares 6.3 against 7.3. The tables were not measured alone.
**The rate did not follow.** On a quiet machine it was 0.90 of 790e806 before, and 0.93, 0.88 and 0.88 afterwards. So CPU time explains at most half of the gap. The first read of each of the 2,000 files also waits for
[the sync of its audit record](read-records.md), which 790e806 did not promise, and the lookups behind it on the connection are held meanwhile. That was not measured by itself.

The lookup's growth is the key's history (1.2, a third read of the database), the audit record (0.9), and a longer record and answer (about 1).

| Option for the lookup | Verdict |
|---|---|
| The restore position from the state's summary in memory | Not built. The summary is published after the database changes, so a lookup in between could miss a restore |
| A cache of answers until the next applied entry | Not built. It would save up to 7% in this benchmark, which has no writes, and almost nothing at 400 commits per second |
| No sync for a repeated read's record | [Built earlier](read-records.md#repetitions): 3.8 to 3.7 ms per read |

## One memory budget

Uploads and downloads share one `memory.Budget`. The gateway's `admission.Budget` remains a second mechanism under the same limit, for the buffers of requests. A request holds its admission while it waits for the client's
memory, so one pool would let admitted requests take all of it and wait for each other. Any merged budget would need the same fixed parts again.
