# Check of the design of the new formats

A model that did not write [the design](../decisions/new-formats.md) checked it on paper against the requirements, the manual and the code. No person has checked it, and
nothing was run. Each sequence below follows the first version of the design together with today's rules where it was silent. The corrections are in the design
unless a row says "open". **The corrections have had no second check**; those to grants are large enough to need one.

The core holds: a share that only grows, acknowledgements that cover a prefix, and a copy as a new head. The defects are where those meet today's rules.

## Lost data

| | Sequence | Correction |
|---|---|---|
| 1 | **A move, then a renewal, destroys a key.** A segment's key block is in the `keys-` file of a batch of placement P. It moves to P', which shares 4 groups with P. P's batch is renewed without it, and those 60 servers overwrite the whole file. The other 15 have rank 14. A segment that a batch skips ends the same way | Erasure is decided per slot, and the other slots are copied forward. A skipped segment keeps its generation in its own record. A move and a pending generation exclude each other |
| 2 | **A refused entry kills acknowledged parts.** Part 1 is acknowledged. A disk is replaced, and the second `ExtendUpload` is "refused like a commit". Today the segment of a refused commit is dead at once | A refusal has no effect on a registered extent |
| 3 | **A later entry is taken for a duplicate.** A commit's request ID is half of its segment ID. The second `ExtendUpload` gets the first one's stored success, and its parts are acknowledged without a record | Each entry has its own request ID and epoch, and a result for each part. The length never falls |
| 4 | **An append to a closed extent.** An upload pauses for 10 minutes, and all servers record the length L. It continues, and a part is acknowledged. At a restart only open extents are scanned, so all shares end at L. If a full renewal ran in the pause, the new rows also fail their fingerprints | Closing is final for clients. Renewal waits for the end of the upload |
| 5 | **A commit names a source that is gone.** A stream fills extent E1 after the backup. The catalog is restored. The stream continues in E2, which creates its upload again, and commits [E1, E2]. `release-lost-shares` erases E1. Likewise for a copy whose source is purged, or leaves its retention, before the commit | A commit names each source with the length that it uses, and the catalog checks both. Only an upload's very first entry creates it |
| 6 | **A pending data generation replaces the current one.** The index has one entry per segment ID, and of two records the later counts. Servers restart during a full renewal, keep only the pending share, and the attempt is abandoned | Records and index entries are per ID and data generation. A server never erases its only generation |
| 7 | **A zeroed key block looks like damage.** The first key renewal zeroes it in the record. The start and the scrub verify that record's fingerprints and drop the share, on all 75 servers. A record of store format 3 has no field that could say otherwise | The key block is a unit of its own. An invalid one in a record is absent, and never condemns the rows |
| 8 | **A restore shortens an extent.** The backup has the length L0, and parts up to L1 were acknowledged later. No share is unknown, so the bucket need not be blocked, and a move copies L0 and erases the source. A newer backup then lacks shares of those parts | A share that exceeds the restored length counts as unknown until `release-lost-shares` |
| 9 | **A failed sync is hidden by the next.** Linux may mark the pages clean after a failed `fdatasync`. The next one succeeds, and its acknowledgement covers the whole prefix | An error closes the share at its last synced length |
| 10 | After a restore and the loss of a group plus 2, no generation satisfies the write rule, though one has rank k. And a stored generation that was never checked may have a lying dealer's word | The leader adopts by rank k. Only checked blocks are stored |

## Wrong bytes and wrong answers

| | Sequence | Correction |
|---|---|---|
| 11 | **A lying catalog splices or truncates a part.** Part 3 has two pieces and was sent twice. A client resumes from ListParts. The catalog lists piece 1 of the first attempt with piece 2 of the second, or piece 1 alone. Every field of the additional data is true, so the read succeeds | One salt per attempt of a part, inside the signed digest, with a flag for the part's last piece and both lengths. That also shortens the manifest |
| 12 | **A purge misses a renamed file.** `mv a b` ends a's reference. Later `rm --purge a` finds nothing, and reports that every earlier version is erased | An ended reference stays, under the key's hash, until its source list dies |
| 13 | **A restore undoes a revocation or a lock.** The mark only blocks the bucket, and says nothing of what was lost. `accept-lost-commits` unblocks it, and the grant works again. `release-lost-shares` erases a locked version that is newer than the backup | Servers store the revocations, and each share's record has its lock. This needs store format 4 |
| 14 | A verified share is wrong in dead rows. Their salt is gone, so `admin check` cannot authenticate them, and the finding never ends | Dead rows are judged by the code's distance alone |

## Grants

| | Sequence | Correction |
|---|---|---|
| 15 | **A manifest reads for its writer.** W may write only below `A/`. With a lying leader it commits `A/x`, whose manifest names the sources of `B/secret`; the leader knows the IDs and once knew the salts. The reader takes binding digests from the manifest. So `grant create A/` authenticates `A/x` and signs for B's segments, and any gateway serves them to a key that is limited to `A/` | A reader computes the digests from the head's own key, unless the descriptor marks the head as a copy. Servers take such a head only from a reader of the whole bucket |
| 16 | **An expired grant still names segments.** R had `A/` and now has `C/`. R signs `C/x` for any file of `A/`, even a new one, and shows the old grant. A lying leader confirms the reference. If servers refuse expired grants instead, R's honest copies become unreadable, as does a fifth rename | No chains: a recipient's copy is encoded again |
| 17 | **A writer's certificate names its old segments.** A write-only sequencer, or its thief, gets `read` on one prefix. With a lying leader it signs all that it ever wrote into that prefix. And no rule said what happens when a signer's certificate expires | The original name is signed by the segment's write key, which is dropped after the write. Other statements need a certificate that is valid now |
| 18 | A statement covers the head and the sources, so a recipient cannot read tags that were set later. For a stored version it hashes up to 10,000 IDs, which each request would carry | A statement per segment, and a hash tree for copies |
| 19 | A reader must check a head against its writer's grant for years, after the signer's certificate has expired. A random ID does not identify the grant's contents | The ID is the grant's hash, and the catalog keeps the grant |
| 20 | "A recipient does not learn the old name": for a plain source, the digest hashes only the ID and the name, so a guess can be tested | Stated as a limit |

## Arithmetic and requirements

| | Finding | Outcome |
|---|---|---|
| 21 | "280 KB for 10,000 parts" assumes parts of 8 MiB. 5 TiB has 655,360 pieces, or 18 MB, which each open would read. A body that stalls often has no bound at all, and pays a row of 77 KB for each piece | Pages of one row, which is signed already. A piece has at least 6 rows, and only a part's last is padded |
| 22 | 0.7 KB per file leaves 200 bytes for the hint. With the corrections it is about 0.85 KB, or 1.7 GB; a full hint makes it 2.4 GB, above the target of 2 | Stated; to be measured |
| 23 | Key renewal sends 82 KB per segment. For stored parts of 8 MiB that is 0.36% of a full pass, not 0.1%, and 3 GB of slots per server, not 48 MB | Open |
| 24 | To encode a refused piece again, the writer needs its plaintext beside its shares: 22.5 MiB, not 8 | It decodes its own shares |
| 25 | An append that changes the file's size also commits the file system's journal. At 2 seeks per flush, 10 parts of 8 MiB in flight cost 24 per GB, and 4 of 5 MiB cost 95, against the target of 40 | Open |
| 26 | A share file is indexed again from its trailer today. An open extent has none, and the key block is now elsewhere | A header page |
| 27 | A killed stream would keep its upload for 7 days, not 150 s. Dead rows were charged to no quota | A renewed lease; the committed length is charged |
| 28 | A raised key has dimension 54 under a descriptor of 40, and plans are checked against the descriptor. A pad of C(40) does not hide it | The generation includes the dimension and shift |
| 29 | Clients of 790e806 cannot read a renewed segment. The wire's name is already `coset/3` | Stated |
| 30 | `aws s3 mv` copies in parts, and a manifest entry cannot name a range. The MD5 of a file needs its parts in order, so a piece cannot always be freed at its acknowledgement. Servers have no record by which to refuse a peer's earlier TLS key | Open |

## Simpler

Closing for good removes the rules for an append that overlaps repaired bytes, because a share never has two writers. Statements need no chain and no depth, and an ordinary commit
stores no certificate. A record needs no key generation, because the slot has it.

## What holds

- **Nonces.** A row index is assigned once per extent, so it is unique under the extent's key, with any salts. A refused piece goes to another key and ID.
- **Codewords.** The writer encodes a row once, a helper aborts for a range that it lacks, and generations are named in the plan. So each stored row is the writer's symbol plus an error
  that the simulator of `docs/secrecy.md` knows. Rows beyond the committed length are symbols of real codewords too.
- **Write tokens.** The proof is per range already. "A stored share never changes" becomes "a stored row never changes". A token stays useful until the share is closed, but only at its own server.
- **Signed rows.** Two pieces may use leaves of the same 16 rows, because their digests differ. The ID covers the format, so the digest of a piece cannot pass as that of a segment.
- **The codeword check** is per range, and holds if a holder calls a range verified only when it ends within its verified length.
- The figures for padding, for runs of 16 rows and for the slots of 500,000 shares are right.
