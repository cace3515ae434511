# One set of formats for extents, repair, renewal, renames and grants

This is a design on paper. Figures are computed unless they say otherwise. `docs/formats.md` describes what is built.

## Problem

Each format may rise only once after 790e806, and seven features need something from them:

| Feature | Need |
|---|---|
| Extents | One share for all parts of an upload. A segment per part costs each server 209 write seeks per GB, and each voter 39 GB at 2 PB (measured and extrapolated at 790e806) |
| Repair in disk order | Key blocks without a seek of their own, and an order in which to read |
| Renewal | Generations that never mix, old key blocks that are erased in place, and a weekly pass below 0.1% of a full one |
| Copy and rename | A new name for stored segments, which a lying catalog cannot forge |
| Prefix grants | A share server that can tell which names a segment has, without trusting the leader |
| Tags, locks, events | Mutable records beside an immutable version |
| A dead server, limited CA keys | A server or a certificate that the root key has not signed |

| Format | 790e806 | Next | Written from |
|---|---|---|---|
| Share | 2 | 3, for extents only. Heads and small files stay in format 2 | the end of the upgrade |
| Trailer | 1 | 2, with a manifest | the same |
| Store | 3 | 4 | a server's first record of format 4, which renames the marker before it |
| Catalog | 4 | 5 | the end of the upgrade |
| Signed configuration | 1 | 1, with optional fields that only an upgraded cluster may have | the same |
| Wire | `coset/2` | `coset/2`, with new methods | |

Until the upgrade ends, no new format is written, so a rollback needs no conversion. Afterwards a client of 790e806 still writes and reads format 2. The catalog refuses
its lookup of a version with a manifest, and names the upgrade.

## Extents

**An extent is a share that only grows, without holes.** Its whole state, on a server and in the catalog, is one length.

| Option | Why not |
|---|---|
| Reserve a part's rows when its request arrives | A stalled or failed part leaves a hole. Servers, the index, probes, repair plans and moves would all need sets of ranges |
| Append each run of 16 rows as it arrives | No holes, but 10 parts interleave: 1,500 manifest entries per GB, and a part's read needs 13 ranges |
| Keep a segment per part, and pack the records | It fixes the catalog, but not the key job per part, the index entries or the syncs |
| **Append pieces that are already in memory** | Chosen |

A **piece** is up to 8 MiB of one part or stream. It is read into budgeted memory first, and gets its rows only then, so every assigned row is encoded and sent. A larger part has
several pieces. A body that stalls while others wait for memory is flushed as a shorter piece. The MD5 is taken from the same buffers. Among waiting pieces, the lowest part number goes first.
An input that fits in one piece and is no part stays a single head segment, as today. Every other write uses extents, which replaces shares of unknown length.

### Share format 3

- The ID's label is `coset segment ID v3`, and the descriptor's sixth element is 3. Write tokens, fingerprints, the key block and row proofs are those of format 2.
- Every block has 1,024 bytes, so each prefix of rows is a valid share. A piece starts at a row, and its last row is padded inside the ciphertext: 0.1% for parts of 8 MiB, and at most 0.8% for 5 MiB.
- A part's trailer, with its S3 checksums, follows its bytes in its last piece.
- Each piece has a random **salt** of 16 bytes. Its AES key is HKDF-SHA-256 of the extent's key, with that salt and the label `coset piece key v1`. The nonce is the row index, and the flag of the piece's last row.
- The additional data hashes the extent's binding digest (ID, object key, upload, role), the part number, the piece's offset in the part, its first row and its length. A signed run lies within one piece.

**No row index is encrypted twice under one key.** One counter in the writer's memory assigns rows. The writer keeps the encoded shares until they are acknowledged, and sends those same bytes again; it never encodes a row twice,
which would also mix two codewords. The key is never stored or read back for writing. A repeated part takes new rows. A restart, another gateway, a lost write rule, a placement with a successor, or 16 GiB start another extent.

**Why the salts.** With one AES key, every reader of the version could decrypt the rows of a part that was replaced, failed its checksum or was left out of the completion. Today those are separate segments, and are erased.
A salt is in the catalog's part record while the part is live, and afterwards only in the manifest of a version that uses it. So a reader cannot open dead rows without a voter's help. They count as stored bytes, and are erased with the extent.

### Acknowledgement

1. The writer appends pieces to all 75 servers. A server answers after one `fdatasync` with its disk and its durable length.
2. The committed length is the largest one at which the servers that have reached it satisfy the write rule.
3. One catalog entry, `ExtendUpload`, carries the extent, that length, the acknowledgements and all parts that end within it. The first one registers the extent, and needs an open upload epoch. Each one is refused like a commit if a disk
   or the placement has changed. Each part keeps its own ticket.
4. The writer then frees those pieces. If the entry is refused, it encodes them again into a new extent. So a stream survives a full placement and a rolling restart, within its memory limit.

Acknowledgements cover the whole prefix, so each entry shows the write rule for all earlier parts too. A server that falls behind by more than the writer can buffer leaves the extent, and repair extends its share.

A part's ETag hashes its record: the number, and each piece's extent, rows, length and salt. The completion compares the client's ETags with the records, so it reads no share, and a catalog cannot substitute a part. If it does so in a listing of
parts, the additional data makes the read fail. A stream has an upload without a metadata segment, which its first `ExtendUpload` creates.

### Repair, moves and erasure of an open extent

- A grown extent gets a new sequence in its placement's index, so coordinators see it again. A probe names a length, and its answer has the stored one. Repair fills the difference. A helper requires that its share covers the plan's ranges.
- A share has a **verified length**. Bytes below it are never replaced. A client may append only while the whole share is verified. An append that overlaps stored bytes keeps the stored ones.
- A placement with a successor refuses `ExtendUpload`, so a moving extent has a fixed length. A move names the lengths that it has copied, and the catalog compares them.
- **Nothing is truncated.** Rows beyond the committed length, at most one window, stay until the share is erased. Truncation would be a second way to erase, and after a restore it would destroy acknowledged rows.
- An extent is dead when its upload ends and no version refers to it. The tombstone then refuses further appends.

## The manifest

A head with a trailer of version 2 holds no file bytes. It seals the metadata and a **manifest**:

    sources: [segment ID, binding digest]...
    pieces:  [source, part number, first row or payload offset, data length, trailer length, salt or none]...

A source is an extent, or a stored part or plain version of format 1 or 2. So a reader has one path for all versions: old heads are converted to a manifest in memory. An entry takes about 28 bytes: 7 KB for 2 GB, and 280 KB for
10,000 parts, so the new format needs no tree of pages. Stored trees stay readable.

The catalog keeps a version's head, its **source list**, and a **layout hint** of at most 512 bytes: the order and lengths of the pieces, which servers see anyway. With the hint a reader fetches the head and the rows in one round trip,
and it delivers nothing until the manifest agrees. The completion deletes the part records. A file of 1 GB then has two segments and about 0.7 KB of records, which is 1.4 GB per voter at 2 PB.

## Store format 4

| Change | Reason |
|---|---|
| A record has a key generation, a data generation, a verified length and an "open" flag | Extents and renewal |
| The key block of a share with its own file is in its log record, and the file starts with row 0 | A batch reads or erases its key blocks in one run. Blocks are aligned to pages |
| An extent has one record when it is created, and one with its length when it is closed: by its writer, after 10 idle minutes, or at a start | An append costs one flush, not two |
| `keys-NUMBER`: the key blocks of one renewal batch, in slots of the segment ID, the generation, the key's dimension and shift, and the block | Renewal; see below |

At a start, the server syncs each open extent and finds its length by the fingerprints of its last 16 MiB, which bounds the unsynced bytes. Zeros and stale blocks fail, because a fingerprint has a public term.
The closing record is written only after that.

Disk order needs no stored format. A probe can return each share's position, as the log or file number and the offset. The planner sorts by the positions of the helpers, and targets write in that order.

## Generations

A generation is a count and a random attempt ID of 8 bytes; (0, 0) is the writer's. Key blocks and data blocks have one each. They stand beside the segment ID, so version IDs, tags and signatures do not change.
For any other generation than the writer's, the fingerprint's `a` and `b` come from SHA-256 of the ID and the generation, so a repair that mixes two fails at its target. Plans name the generations.

- **A server holds at most two generations of a block, and reads do not depend on the catalog's.** A read returns the key blocks of both, each labelled, and the labels of the data. The client decodes from a generation of rank k,
  and authenticates as always. A restored catalog names generations that were erased long ago, and a lookup that decided would lose those files.
- The catalog records a renewal per **batch**, a range of one placement's index: the current and the pending generation. A record per segment would be 250 million updates a week for today's parts. A move copies the generation into the segment's record.
- After a restore the leader adopts the highest generation that satisfies the write rule, before any is abandoned or erased.
- The first key renewal zeroes the block in the share's record. Later ones overwrite and remove a whole `keys-` file: 500,000 shares are 48 MB per server. The index stores a slot's position and never a block, because Pebble does not erase in place.
  Erasing a share zeroes its slots too.
- Open extents are not renewed.

## Names

**A copy is a new head.** The copier authenticates the source, and writes a head under the new key whose manifest has the same sources. That head is signed and bound to its name like any other, so the proof in `docs/integrity.md`
holds unchanged. It seals binding digests and not the old key, so a recipient does not learn the old name. A rename is that commit and the delete in one entry. It sends about 100 KB.

- Copies share the source list. The table of **references** has one entry (source list, key, version) for each user, and the last one's end kills the segments. A purge names the others from it. A list without entries has its one original owner.
- A plain version holds its bytes and its metadata under one key. A copy that drops or changes metadata of such a source encodes it again, because a reader of the copy could open the old trailer.
- **Tags** are a small segment with the role 3, bound to the key and the version ID. The version's record points to it, and a listing returns its ID, so `find` can keep a cache that is never stale.

### What a share server checks for a prefix grant

| Option | Why not |
|---|---|
| A permit from two voters | A leader can send a follower a forged snapshot, and then has two voters. Its expiry needs a clock |
| The key's hash in the descriptor | It covers neither copies nor stored segments, so statements are needed anyway |
| **Signed statements for the scope, and two voters for freshness** | Chosen |

A **grant** is signed by the bucket's administrator: cluster, bucket and its creation, prefix, recipient, actions, expiry and a random ID. A **name statement** is signed by a client: cluster, bucket, key, and the hash of the head's
and the sources' IDs. Each commit of format 5 stores one, in 64 bytes and a reference to the signer's certificate. The signer is the segments' writer, or has the bucket's `read` grant, or shows its own grant and the source's statement, to a depth of 4.
`grant create` authenticates the older versions below its prefix, and signs theirs.

The share server verifies both signatures itself. It also asks two voters whether the grant is unrevoked and the key still refers to the segment, and keeps a yes for 3 s from its question. So a lying catalog can delay a revocation until the signed
expiry, as it can serve an old version, but it cannot add a name or widen a prefix. Reads under a certificate's own grant do none of this.

A client that writes under a grant puts the grant's ID in the descriptor's writer. Servers require that, and a reader then checks the key against that grant's prefix.

## Catalog format 5

| Record | For |
|---|---|
| A key's last change, and tombstones of keys and purged prefixes | Late writes and pinned ranges |
| An upload's extents; part records with pieces; a length and a new sequence in the segment's record | Extents |
| Source lists, references, layout hints, name statements, signers' certificates | Copies and grants |
| Grants by (bucket, recipient, prefix), and revocations | A lookup finds its grant with one seek |
| A version's tags, retention date and legal hold; a bucket's default retention | Tags and locks |
| Events by (bucket, sequence); a cursor has the restore epoch too | `watch`, which reports a gap after a restore or a trim |
| Renewal batches | Renewal |
| A person in audit records | Sign-in |
| A placement's substitutes by share index, or a slot's successor | A dead server. Write tokens name a server for each index already, so either design fits |

Values are CBOR maps with optional fields, so these can land one at a time under one number. A restore must not undo a revocation or a lock: both leave a mark on the servers, as deletes do, which blocks the bucket.

## Certificates

A chain may have one intermediate, whose claims limit the buckets and the actions that it may certify. Its revocations are a second signed document with its own serial, so the root key need not sign the configuration again.
A server's next TLS key is a certificate for the same claims, signed by the previous key and recorded in the catalog.

## Open, and to be settled before the code concerned

- An intruder who kept a server's key can sign a successor too. The first recorded successor wins, and the other must raise an alert. That needs its own proof with renewal.
- Servers of 790e806 do not know repair with lanes. If the old protocol is deleted, an upgrade must go by whole groups, local repair works on both sides, and global repair waits for new servers. The upgrade test must show that the rolling restart ends.
- Pieces hold 8 MiB of the budget while they fill. Whether that costs the main job's mix is a measurement; smaller pieces change no format.
- An append may rewrite the 4 KiB sector that holds the previous acknowledged rows. The logs assume the same today.
