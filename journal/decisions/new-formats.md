# One set of formats for extents, repair, renewal, renames and grants

This is a design on paper. Figures are computed unless they say otherwise. `docs/formats.md` describes what is built, and the entries on [manifests](manifests.md) and [copies](copies.md) say where that differs. [A check on paper](../reviews/new-formats-check.md) gives the reason for many of the rules.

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
| Wire | `coset/2` | `coset/3`: the same frames, with new methods | |

Until the upgrade ends, no new format is written, so a rollback needs no conversion. Afterwards a client of 790e806 still writes and reads format 2. The catalog refuses
its lookup of a version with a manifest or a renewed segment, and names the upgrade.

## Extents

[The writer](extent-writer.md) keeps the plaintext of uncommitted pieces, and not their shares as this section says.

**An extent is a share that only grows, without holes.** Its whole state, on a server and in the catalog, is one length.

| Option | Why not |
|---|---|
| Reserve a part's rows when its request arrives | A stalled or failed part leaves a hole. Servers, the index, probes, repair plans and moves would all need sets of ranges |
| Append each run of 16 rows as it arrives | No holes, but 10 parts interleave: 1,500 manifest entries per GB, and a part's read needs 13 ranges |
| Keep a segment per part, and pack the records | It fixes the catalog, but not the key job per part, the index entries or the syncs |
| **Append pieces that are already in memory** | Chosen |

A **piece** is up to 8 MiB of one part or stream, and perhaps its trailer. It is read into budgeted memory first, and gets its rows only then, so every assigned row is encoded and sent. A larger part has
several pieces. A body that stalls while others wait for memory is flushed as a shorter piece. Every piece but a part's last is whole rows, at least 6. The MD5 is taken from the same buffers. Among waiting pieces, the lowest part number goes first.
An input that fits in one piece and is no part stays a single head segment, as today. Every other write uses extents, which replaces shares of unknown length.

### Share format 3

- The ID's label is `coset segment ID v3`, and the descriptor's sixth element is 3. Write tokens, fingerprints, the key block and row proofs are those of format 2.
- Every block has 1,024 bytes, so each prefix of rows is a valid share. A piece starts at a row, and a part's last row is padded inside the ciphertext: 0.1% for parts of 8 MiB, and at most 0.8% for 5 MiB.
- A part's trailer, with its S3 checksums, follows its bytes in its last piece.
- Each attempt of a part has a random **salt** of 16 bytes. A piece's AES key is HKDF-SHA-256 of the extent's key, with that salt and the label `coset piece key v1`. The nonce is the row index, and the flag of the piece's last row.
- The additional data, which the signatures cover too, hashes the label `coset piece binding v1`, the extent's binding digest (ID, object key, upload, role), the part number, the salt, the piece's offset in the part, its first row,
  its data and trailer lengths, and whether it ends the part. A signed run lies within one piece, and every proof has 240 bytes.
- A reader requires that a part's pieces have one salt, are contiguous from offset 0, and end with that flag.

**No row index is encrypted twice under one key.** One counter in the writer's memory assigns rows. The writer keeps the encoded shares until they are acknowledged, and sends those same bytes again; it never encodes a row twice,
which would also mix two codewords. The key is never stored or read back for writing. A repeated part takes new rows. A restart, another gateway, a lost write rule, a placement with a successor, or 16 GiB start another extent.

**Why the salts.** With one AES key, every reader of the version could decrypt the rows of a part that was replaced, failed its checksum or was left out of the completion. Today those are separate segments, and are erased.
A salt is in the catalog's part record while the part is live, and afterwards only in the manifest of a version that uses it. So a reader cannot open dead rows without a voter's help or a backup. They count against the quota, and are erased with the extent.
`admin check` cannot authenticate them, so it names a share for them only if all 75 answer and at most 8 differ from a codeword.

### Acknowledgement

1. The writer appends pieces to all 75 servers. A server answers after one `fdatasync` with its disk and its durable length; before its first answer it also syncs the file's name and record. An error of a write or
   a sync closes the share at its last synced length.
2. The committed length is the largest one at which the servers that have reached it satisfy the write rule.
3. One catalog entry, `ExtendUpload`, carries the extent, that length, the acknowledgements and all parts that end within it. The first one registers the extent, and needs the descriptor's upload epoch to be open.
   Each has its own request ID, in the current epoch, and is refused if a disk or the placement has changed. **A refusal has no effect on a registered extent**, and the length never falls. Each part has its own ticket and result, and
   its pieces must lie within the committed lengths of this upload's extents.
4. The writer then frees those pieces. If the entry is refused for a disk or the placement, it decodes them from its own shares and encodes them into a new extent. So a stream survives a full placement and a rolling restart, within its memory limit.

Acknowledgements cover the whole prefix, so each entry shows the write rule for all earlier parts too. A server that falls behind by more than the writer can buffer leaves the extent, and repair extends its share.

A part's ETag hashes its record: the number, the salt, and each piece's extent, rows and lengths. The completion compares the client's ETags with the records, so it reads no share, and a catalog cannot substitute a part. In a listing of
parts it can name an earlier attempt of that part, as today; anything else makes the read fail.

A stream has an upload without a metadata segment. Only the entry for its first bytes creates that, and it ends unless the writer renews it within the abandon timeout.

**The commit of a version names each source and the length that it uses.** The catalog refuses it unless each is registered, that long, and held by this upload or by a current or kept version. After a restore, the leader must
also have found its shares.

### Repair, moves and erasure of an open extent

- A grown extent gets a new sequence in its placement's index, so coordinators see it again. A probe names a length, and its answer has the stored one. Repair fills the difference. A helper requires that its share covers the plan's ranges.
- **A share never has two writers.** A client appends only to an open share, at its end, and closing is final. A share that repair creates is closed, and a target closes its share before it extends it. A coordinator leaves a share
  alone while its writer still appends to it.
- A share has a **verified length**. Bytes below it are never replaced. In a check, a range is verified only if it ends within that length, which rises only to the end of the checked ranges that adjoin it.
- A placement with a successor refuses `ExtendUpload`, so a moving extent has a fixed length. The leader compares that with the verified lengths in its own probe. A source takes it from two voters, and compares that prefix with its successor.
- **Nothing is truncated.** Rows beyond the committed length, at most one window, stay until the share is erased. Truncation would be a second way to erase, and after a restore it would destroy acknowledged rows.
- After a restore, a share that exceeds the restored length counts as unknown until `release-lost-shares`: it blocks its bucket, a move's source keeps it, and its rows are not renewed.
- An extent is dead when its upload ends and no version refers to it. The tombstone then refuses further appends.

## The manifest

A head with a trailer of version 2 holds no file bytes. It seals the metadata, the upload's ID and a **manifest**:

    sources: [segment ID, binding digest in a copy only]...
    parts:   [part number, salt or none, pieces: [source, first row or payload offset, data length, trailer length]...]...

A source is an extent, or a stored part or plain version of format 1 or 2. So a reader has one path for all versions: old heads are converted to a manifest in memory. The reader computes the binding digests from the head's own key and upload,
unless the head is a [copy](#names). A part of one piece takes about 28 bytes, which is 7 KB for 2 GB, but 5 TiB have 655,360 pieces. So a manifest above 32 KB is the head's payload, in pages of one row, and the trailer has each page's offset in the file.
Rows are signed, so the pages need no tree. Stored trees stay readable.

The catalog keeps a version's head, its **source list**, and a **layout hint** of at most 512 bytes: the order and lengths of the pieces, which servers see anyway. With the hint a reader fetches the head and the rows in one round trip,
and it delivers nothing until the manifest agrees. The completion deletes the part records. A file of 1 GB then has two segments and about 0.85 KB of records, which is 1.7 GB per voter at 2 PB. That assumes a hint of 150 bytes; full hints make it 2.4 GB.

## Store format 4

[What was built](extent-store.md#where-the-store-departs-from-the-design) differs in the key block, the records of an extent and the length of its tail.

| Change | Reason |
|---|---|
| A record has a data generation, a verified length and an "open" flag. Records and index entries are per segment ID and data generation | Extents, and two copies during a full renewal |
| Records of locks and of revoked grants; see [the design of access](access.md) | A restore must undo neither |
| The key block of a share with its own file is in its log record. The file starts with a header of 4 KiB, which replaces the trailer and has the descriptor and the data generation | A batch reads or erases its key blocks in one run. Blocks are aligned to pages, and a file without a record is still indexed again |
| An extent has one record when it is created, and one with its length when it is closed: by its writer, after 10 idle minutes, or at a start. Repair writes another after it has synced more rows | An append costs one flush, not two |
| `keys-NUMBER`: the key blocks of one renewal batch, in slots of the segment ID, the generation and the block | Renewal; see below |

A superseded record is zeroed once its successor is durable, because it has a copy of the key block. **An invalid key block is absent, and never condemns the rows**, in records of any format. A probe lists the generations
of the key and of the rows separately, and repair rebuilds either alone.

At a start, the server syncs each open extent and reads its last 16 MiB from the disk, which bounds the unsynced bytes. The share ends before the first wrong fingerprint. Zeros and stale blocks fail, because a fingerprint has a public term.
The closing record is written only after that.

Disk order needs no stored format. A probe can return each share's position, as the log or file number and the offset. The planner sorts by the positions of the helpers, and targets write in that order.

## Generations

[Renewal as built](renewal.md) lists the departures from this section.

A generation is a count and a random attempt ID of 8 bytes; (0, 0) is the writer's. Key blocks and data blocks have one each, and the key's includes its dimension and shift. They stand beside the segment ID, so version IDs, tags and signatures do not change.
For any other generation than the writer's, the fingerprint's `a` and `b` come from SHA-256 of the ID and the generation, so a repair that mixes two fails at its target. Plans name the generations, and a holder requires that the plan's
generation and k are those of its block, which for a raised key differs from the descriptor's. [The proof of renewal](../reviews/renewal-proof.md#rules) has each participant's rules.

- A renewed block also has a **run hash** of 32 bytes, over the runs that produced it. Blocks with different run hashes are different generations. A `keys-` file stores it once per run.
- **Reads do not depend on the catalog's generation.** A read returns the key blocks of every generation that the server has, each labelled, and the labels of the data. The client decodes from a generation of rank k,
  and authenticates as always. A restored catalog names generations that were erased long ago, and a lookup that decided would lose those files.
- A read of rows may name a generation, and otherwise gets the oldest one. Witnesses hash the generation that was fetched.
- A holder stores a new block only from a repair, or after it has itself checked the added word and the old blocks. Only a repair adds a third generation.
- Each switch, abandonment or adoption is a numbered **decision** to keep one generation. A holder syncs the highest that two voters state, and acknowledges only that one. It erases another generation only after it has itself received
  acknowledgements of that decision that satisfy the write rule. It **never erases its only one**, except as the source of a move.
- The catalog records a renewal per **batch**, a range of one placement's index: the current and the pending generation. A record per segment would be 250 million updates a week for today's parts. A move copies the generation into the segment's record,
  and so does a batch for each segment that it skips. A segment does not move while its batch has a pending generation, and a placement with a successor starts none. A batch skips a segment with an open finding, or with a share on a live source.
- After a restore the leader adopts the generation of the greatest verified rank, and among equals the newest, by a new decision.
- The first key renewal zeroes the block in the share's record or file, and in its quarantined copies. Later ones overwrite and remove a `keys-` file: 500,000 shares are 48 MB per server. **Erasure is decided per slot.** The slots that are not superseded, such as those of
  moved or skipped segments, are first copied to a synced file. The index stores a slot's position and never a block, because Pebble does not erase in place. Erasing a share zeroes its slots too.
- An extent is renewed only after its upload has ended.

## Names

**A copy is a new head.** The copier authenticates the source, and writes a head under the new key whose manifest has the same sources, with their binding digests. That head is signed and bound to its name like any other, so the proof in `docs/integrity.md`
holds. The digests hide the old name only as far as it cannot be guessed. A rename is that commit and the delete in one entry. It sends about 100 KB. [A second check](access.md#check-of-the-names) gives the reasons for the rules on grants.

- Such a head makes its readers open other keys' segments. So its descriptor has a seventh element, the **scope**: the SHA-256 of the key, and the root of a hash tree of the sources' IDs. The ID covers it under a label of its own, and clients
  of 790e806 cannot decode it. A server stores the head only if its writer may read the whole bucket, or passes the check below for each source. A reader compares both hashes, and takes binding digests from no other manifest.
- The catalog accepts a source of another version only from a client that may read that version. It refuses a prefix recipient's copy if a grant covers the destination but no statement of some source, and the client then encodes it again.
- Copies share the source list. The table of **references** has one entry (source list, key, version) for each user, including one in its retention, and the last one's end kills the segments. A list without entries has its one original owner, whose entry
  the first copy adds. An ended reference stays under its key's hash until the list dies. So a purge names the other users, also after a rename.
- A plain version holds its bytes and its metadata under one key. A copy that drops or changes metadata of such a source encodes it again, because a reader of the copy could open the old trailer.
- **Tags** are a small segment with the role 3, bound to the key and the version ID. The version's record points to it, and a listing returns its ID, so `find` can keep a cache that is never stale. A copy seals them again, and commits both together.

### What a share server checks for a prefix grant

[What was built](prefix-grants.md) differs: the scope is the hash of the grant's prefix, and a statement names one segment.

| Option | Why not |
|---|---|
| A permit from two voters | A leader can send a follower a forged snapshot, and then has two voters. Its expiry needs a clock |
| The key's hash in the descriptor | It covers neither copies nor stored segments, so statements are needed anyway |
| **Signed statements for the scope, and two voters for freshness** | Chosen |

A **grant** is signed by the bucket's administrator: cluster, bucket and its creation, prefix, the recipient's public key, actions, expiry and a nonce. Its ID is its hash. It is valid only while the signer's key has a valid
certificate with that `admin` grant. The prefix `A` covers the key `A` and those below `A/`, and never `AB`. A **name statement** signs the label `coset name statement v1`, the cluster, the bucket, a key and segment IDs.

| Statement | Signed by | Covers |
|---|---|---|
| Of the original name, stored with each segment's registration in 112 bytes | The segment's write key, which the descriptor's nonce authenticates and the writer drops | That segment, which may be a head, an extent or tags |
| Of a copy, or of a version from an earlier release | A key whose certificate has the whole bucket's `read` grant at the time of the request; a renewal keeps the key | A hash tree of the segment IDs |

**A signer covers a source only after it has verified that source's statement for the key that it read, or has opened one of its rows under the head's binding.** A copier leaves the other sources out, unless a grant covers the destination.
`grant create` signs for the versions below its prefix that lack a valid statement. It must be repeated after such a signer's certificate has ended, and the recipient's error says so.

The share server verifies both signatures itself, and that the statement's key is in the prefix. It refuses a grant in its own set of [revocations](access.md#revocation). It also asks two voters, once per version, whether the grant is in force
and a key in the prefix refers to the segment, and keeps a yes for 3 s from its question. Only a current version counts, or an overwritten one during the retention for reads in progress. That key may differ from the statement's, so a rename
inside the prefix needs no new statement. A lying catalog can thus expose a segment that once had a name in the prefix, but it cannot add a name or widen a prefix. Reads under a certificate's own grant do none of this.

Every segment that is written under a grant has a scope, with an empty tree unless it is a copy. The request names the key, and the server requires that it has that hash and is in the prefix of a grant in force. A reader compares the hash,
so it needs no grant, and the catalog may drop an expired one.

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

Values are CBOR maps with optional fields, so these can land one at a time under one number. [The design of access](access.md) keeps revocations and locks across a restore.

## Certificates

A chain has no intermediate, because every release takes a CA below the root for the root's successor. The signed configuration lists each [limited key](access.md#the-root-and-limited-keys) with the buckets, permissions and labs that
it may certify. Its revocations are signed records that every server stores, so the root key need not sign the configuration again.

Servers authenticate each other with [peer keys](access.md#servers-keys), each signed by the previous one. Every server stores the others' newest keys, and learns them at their configured addresses, not from the catalog.

## Open, and to be settled before the code concerned

[Access](access.md), [dead servers](dead-servers.md) and [the proof of renewal](../reviews/renewal-proof.md) were written later, and take precedence on successor keys, renames, questions to voters,
and the fields that a generation adds to the store's records.

- An intruder who kept a server's key can sign a successor too. The first recorded successor wins, and the other must raise an alert. That needs its own proof with renewal. Each peer must also store every server's newest key count, or a leader
  that withholds the successor keeps the old key valid.
- Servers of 790e806 do not know repair with lanes. Settled: [global plans keep their form](repair-lanes.md#the-upgrade) until the upgrade has ended.
  [The proof of lanes](../reviews/lanes-proof.md) has the rules for plans, and shows that renewal needs the extractor.
- Pieces hold 8 MiB of the budget while they fill, and 14.5 MiB once encoded. One that arrives early must also stay until the file's MD5 has reached it. Whether that costs the main job's mix is a measurement; smaller pieces change no format.
- An append also commits the file system's journal. At 2 seeks per flush, a client with 4 parts of 5 MiB in flight costs 95 seeks per GB, against the target of 40.
- Key renewal of stored parts of 8 MiB costs 0.36% of a full pass and 3 GB of slots per server. Only extents meet the 0.1%.
- A rename by a prefix recipient moves the data, and so does `aws s3 mv` of a large file, which copies in parts. The latter needs a part record that refers to a range of a version, and a table of part boundaries in the manifest. Its completion may share
  the sources only if it uses all their bytes.
- A client of 790e806 signs no name statement, so recipients cannot read its new versions until `grant create` is repeated.
- Under a prefix grant, 54 servers ask two voters about each segment. For stored parts that is 13,000 questions per GB unless they ask per version.
- An append may rewrite the 4 KiB sector that holds the previous acknowledged rows. The logs assume the same today.
