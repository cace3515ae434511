# Manifests: the catalog's records of extents, and their reader

## Problem

With a segment per part, a voter needed 39 GB at 2 PB, and a lookup read one record per part. [The design](new-formats.md) moves the map from parts to rows into the head. That must not cost a
region query a round trip, nor trust the catalog. This entry has what building it decided.

## The catalog

| Question | Chosen | Why |
|---|---|---|
| Where an upload's extents and a version's sources are | In the existing part list | Retention, purge, the listing of references and the restore needed no second path |
| Where a stream's upload is | A table of its own | Listings and counts of uploads skip it without a filter |
| A ticket for each part of an extension | One ticket; a part whose caller has given up is dropped before each new one | The same guarantee, and the leader's table is unchanged |
| Quota of a stream | At the commit | A check at each extension would refuse an overwrite at the limit, which succeeds today |
| Quota of parts | Rows, less the padding of live parts | Without repeated parts the usage is exactly the file's size. The refund is capped, because parts can claim the same rows |
| The sources in a lookup | The first 32; a query by ID returns others | A copy of a file of 0.4.0 has up to 10,000 |

`go test ./internal/catalog/state -run none -bench RecordsOfALargeFile -benchtime 2000x` stores files of 120 parts under keys of 50 bytes, with a hint of 150 bytes. It leaves out the audit log and the dead logs.

| Per file of 1 GB | Records | Compacted database | At 2 PB |
|---|---|---|---|
| Without name statements | 645 bytes | 535 bytes | 1.1 GB |
| With them | 1,043 bytes | 952 bytes | 1.9 GB |

## The manifest and the hint

| Encoding of a part of 8 MiB | Bytes | First read of 4 KB in 200 parts, beside 10 parts |
|---|---|---|
| CBOR arrays | 35 | 10.8% more bytes, which failed the existing bound of 10% |
| Varints of the differences, and the salt | 23 | 8.5% more |

The hint has operations for runs, and for a jump by whole pieces, so a part in any order takes about one byte. In simulated uploads it has 297 bytes for 2 GB in 10 parallel parts of 8 MiB, 389 in parts of 5 MiB,
269 for 1 GB in parts of 50 MiB, and 18 for 100 GB in order. It has no salts, so a reader fetches rows by it and decodes them after the head has arrived. That fetch releases its admission slot first: the head needs one too.

## Reads under contention

With 66 files at once on modelled disks, reads fell to 47 MB/s at 1,042 seeks per server and GB. A transfer that had waited 1 s for the memory of a full batch took that as a sign of slow callers, and for 10 s
all transfers used their equal parts, of 4 to 10 rows. Each such batch costs a seek, which made the queue longer. A wait now continues, for up to 15 s, while the memory waits for the servers and not for callers.

`TestQueuedReadsKeepTheirBatchSize` reads 48 ranges of 4.2 MB with 48 MiB of memory, from servers that answer one read per 100 ms. The limit is 1 seek per read and server, and 4.8 s.

| | Alone | Beside 6 parallel parts |
|---|---|---|
| Give up after 1 s | 9.2 seeks; 41 s | 8.9 seeks; 43 s |
| Wait while full batches are granted | About as below | No gain: once small batches fill the memory, the first grant takes over 1 s |
| **Also while a quarter of the memory is in fetches** | 1.3 seeks; 6.1 s | 1.2 seeks; 5.9 s |

## CPU

A gateway that serves s5cmd's ranges of 8 MiB spends its time as follows, in one profile on a busy machine.

| System calls | AES-GCM, half of it TLS | Field | Copies | BLAKE3 | Ed25519 | Other |
|---|---|---|---|---|---|---|
| 20% | 19% | 15% | 10% | 8% | 3% | 25% |

Three quarters of the copies are inside and below `crypto/tls`. The rest is the gateway's block, which lets a stalled download release its batch. Neither was changed, so the target of 3 CPU-seconds per GB is not met.
At a load average of 300 on 32 cores, three reads of 1 GB took 4.8 to 5.7 CPU-seconds, and 5.0 to 5.3 with 790e806. Only AES-GCM with VAES, which Go's library lacks, promises much.

## Failures and wrong guesses

- The completion counted a paged manifest as file bytes, so an upload of over 1,400 parts was refused. The first test with pages found it; no release had it.
- A lying catalog cannot make the reader decode by the hint, but a wrong hint fails the read. Only the writer supplies it.
- A single read was not limited by its memory: in virtual time it reaches 1.7 to 2.0 GB/s at 20 ms, and 0.8 GB/s at 60 ms.

## Not done

- The first read of a region needs three seeks on each server: the head, the extent's key block and the rows. A stored part needed two. Later reads of the version need one.
- A file of over about 3.5 GB in parallel parts exceeds the hint, and one of over 1,400 parts has pages. Its first region read takes one or two more round trips than in 0.4.0.
- A part is padded to whole rows. A read of 4 KB from parts of 5 KB takes 67 KB, as from any large file, where it took 19 KB.
- A rewrite keeps the charge of the dead rows that it drops.
