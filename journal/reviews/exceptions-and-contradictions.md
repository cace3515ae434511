# The outcome of each documented exception and contradiction

A reviewer (a model) listed 49 exceptions (X) and 26 contradictions (C) in the documents of dea6961. Tinmoor's faults are restarts, partitions, the loss of a group plus 2
servers, and an observer of 6 servers and 6 links. "Open" means a row of the README's [Known issues](../../README.md#known-issues), which names its test.
Another model checked each outcome against the brief, the documents of dea6961 and those of today, and corrected the outcomes that claimed too much.

## Fixed, in whole or in part

| | Exception | Outcome |
|---|---|---|
| X-1 | Ranges without a validator join versions | [Fixed](../bugs/gateway/ranges-join-versions.md). Open where two histories are the same on the wire, and where a gateway has not seen or has forgotten the read. A record of reads in the catalog would narrow the latter, and was not built. |
| X-2 | A restore returns old contents | [Fixed](../bugs/restore/restore-returns-old-contents.md): reads are refused until the loss is accepted. |
| X-3 | Both sides of a partition serve after a recovery | [Fixed](../bugs/catalog/recovery-in-a-partition.md). No fix exists if [running servers get replacements](../bugs/catalog/replacements-of-running-servers.md). |
| X-5, X-6 | A group plus 2 needs an administrator | Fixed after a [silent loss](../bugs/catalog/put-after-silent-voter-loss.md) and for [lost disks](../bugs/catalog/group-loss-in-power-loss.md). Open for voters that stay down in a cold start, where that entry proves the refusal necessary. Also open after a failed or slow replacement, and for a disk that has just blocked. |
| X-12 | Reads refuse after two moves, one of them wrong | [Fixed](../bugs/client/read-after-wrong-moves.md). Open if the right shares have a rank near k. |
| X-31 | `operate` can pause repair for ever | [Fixed](../bugs/repair/operator-pauses-repair.md) for pauses. Open for a low limit and for maintenance. |
| X-38 | One voter writes the backup | Fixed for [backups](../bugs/restore/unconfirmed-backup.md) and [counts](../bugs/catalog/one-voter-states-counts.md). `Stat` and `List` are no reads of a file, and two voters agree on them. |
| X-39 | A purge omits shares | Fixed for [failed uploads, restores and servers far behind](../bugs/erasure/purge-ignores-unregistered-shares.md). Open after a rollback to the second release. `put` and S3 clients may still store a purged key. No program can inspect a retired disk or its firmware, or prove that a server kept no copy. |
| X-40 | The audit log loses reads | [Fixed](../bugs/catalog/crash-loses-read-records.md) for a crash. Open for a power loss, a lost disk and a replaced voter. The limit on denials and the read under a `stat` record are unchanged. |
| X-43 | Undetected writers and changes | [Fixed](../bugs/cli/unknown-writer.md). Open for another user's or another machine's writer that pauses, which no system call reveals. |
| X-45 | No MD5; a copy fails after 200 | Fixed for [`put` and `sync`](../bugs/cli/put-seals-no-md5.md) and for [copies](../bugs/gateway/failed-copy-looks-successful.md), and for [S3 uploads](../bugs/gateway/multipart-upload-without-md5.md). Open for multipart uploads without the read grant, which have no MD5 or an [unverified one](../bugs/gateway/unverified-multipart-md5.md), and for objects of earlier releases and the Go package. |

## No fix exists

| | Exception | Argument |
|---|---|---|
| X-14 | A format 1 read with too few witnesses | Open. Durability [forbids the refusal](../bugs/client/unsigned-read-without-witness.md). |
| X-15 | One wrong share corrected with a zone down | The 60 remaining shares have rank 56, so their distance is 4. In a signed file, more errors give a refusal, never wrong bytes. |
| X-17 | Default secrecy rests on ChaCha20 | A deterministic program adds no entropy. The README says so beside the promise. |
| X-18 | Two copies of a memory snapshot draw the same pads | Identical states with identical inputs compute the same. Only the hypervisor can tell them apart. |
| X-19 | Names, sizes, times and offsets are visible | Sizes and a region's offsets depend on the genome, so this does cut "nothing about a genome". A server must know which bytes to return. A lab hides the offsets by downloading the whole file. Padding could hide sizes, and was not built. |
| X-20 | The S3 link carries plaintext | An unmodified S3 client sends plaintext. The gateway belongs on the lab's machine. |
| X-21, X-22 | Taps on trunks and uplinks | They exceed 6 links. An uplink is a complete cut, which shows all that the receiver learns, so only cryptography can help. That argument does not cover trunks, for which only a cluster of 20 groups or more has a guarantee. |
| X-30 | A revocation holds only where it has arrived | A cut-off server cannot know of it. A read needs the catalog and 54 servers. |
| X-37 | The margin ignores undiscovered damage | Damage is known only once the bytes are read, which the scrub does. |
| X-44 | htslib exits with 0 after a failure | Open. [No reply avoids it](../bugs/gateway/bcftools-ignores-failed-transfer.md). |

## Outside Tinmoor's faults

| | Exception | Argument |
|---|---|---|
| X-4, X-7 | Old disks in several groups; a lost quorum | Both exceed a group plus 2. If every copy of a commit is gone, no server can know of it. |
| X-9, X-10 | Lying leaders and voters | Tinmoor's servers snoop and fail, but follow the protocol. Tolerating a lying leader needs Byzantine consensus. The expired administrator's key is [fixed](../bugs/certificates/expired-administrator-restores.md). |
| X-11, X-13 | Three lying holders; a repair from rank k | The same faults. With a group lost the code has distance 4, so 3 chosen errors can look like 1. At rank k every set of values is a codeword. |
| X-16, X-27 | A forged map or a planted share from before an upgrade | Both need a lying server. X-16 lasts until the upgrade from the second release has ended and its clients are replaced, and X-27 until `admin check` or a rewrite. |
| X-23, X-24 | More than 12 servers, at once or over time | That is twice the promised 6. Discarded disks reach it in ordinary use unless they are destroyed, so `doctor` warns from 6. The README states what then protects a file. |
| X-25 | A degraded write has k = 40 or 39 | At 54 that write would not survive a group plus 2. 39 is far above 6, and `set-min-dimension 54` refuses it instead. |
| X-26 | Seven servers at local threshold 6 | It is not the default, and 7 exceeds 6. |
| X-29 | The CA, an administrator or a lab's own key | These are the trusted parties. |
| X-32 | A lying server can deny service | Refusal and delay are allowed, and the server can be revoked. |

## No promise of the brief is cut

| | Exception | Reason |
|---|---|---|
| X-8 | An open reader keeps its version | A read begins at the open. Changing versions within it would mix them. |
| X-28 | Scope of the audit; no outside review | It describes evidence, and no behaviour. |
| X-33 | The margin stays at 2 while a zone is down | That is the promised margin. Raising it would give servers a second share index, and halve the number that learn nothing. |
| X-34 | Repair slows reads | With readers at 30% of a link, [no read failed or stalled](reads-during-rebuild.md). The delay itself is open: in those two runs, on an overloaded machine, the p99 rose 5.5 and 8.5 times. |
| X-35 | A rebuild can take days | No time is promised. |
| X-36 | Writes fail behind a firewall | A partition may cause a refusal. |
| X-41, X-42 | A rewrite outdates backups; no rollback after an upgrade has ended | Both are explicit steps whose effect the manual states first. A restore then refuses, as for X-2. |
| X-46 | Memory beyond the limit; a late quota check | The library's excess is bounded, and the quota is never exceeded. The unbounded cases are [fixed](../bugs/gateway/waiting-requests-memory.md). The gateway's [excess](../bugs/gateway/download-burst-memory.md) breaks its documented limit, and is open. |
| X-47 | No start without 3 Tang servers | That is what optional disk encryption is for. The 5 stand in different zones. |
| X-48 | The count of retired indexes is inexact | It is advice for X-23, and no promise of the brief. Counts that were [too low](../bugs/erasure/retired-disks-undercounted.md) are fixed in format 4, with [one exception](../bugs/erasure/returned-disk-undercounted.md), and open before it. |
| X-49 | 1,024 lineage links; expired servers; open metrics; untested systems | The first two give a refusal with a documented remedy, and metrics hold no file data. |

## Contradictions

| | Subject | Outcome |
|---|---|---|
| C-1 | Mixed versions | Code: X-1 |
| C-4 | Old contents after a restore | Code: X-2. The threat model now lists the accepted loss. |
| C-7 | A group plus 2 needs a recovery | Code: X-5 and X-6 |
| C-11 | Unverified reads of format 1 | Open: X-14 |
| C-15 | A purge "proves" erasure | Code: X-39. Proof was never possible, so the manual now says that every server confirms. |
| C-2 | Secrecy "does not rest on encryption" | Never possible: X-17 |
| C-3 | "Any connection" includes the S3 link | Never possible: X-20. A link is now one between Coset's processes. |
| C-6 | Only rank k rebuilds a file | Between 13 servers and rank k that rests on AES, as the threat model says. No code of this rate can do without it. The terms now name the CA's signature as the approval. |
| C-8 | `ErrUnavailable` changes nothing | Never possible for `Purge`, which must remove the versions before servers can erase them. Corrected. |
| C-9 | "No single server is believed" | Code: [usage and counts](../bugs/catalog/one-voter-states-counts.md), and X-38. Only the leader has the groups' reports, so it states the status, and the same paragraph always excluded a lying leader. |
| C-12 | Only a dead zone lowers the dimension | The statement was changed to fit the code, which architecture.md already described. Keeping it would refuse those writes, as `set-min-dimension 54` does (X-25). |
| C-14 | `write` destroys nothing in a versioned bucket | S3 defines suspension otherwise, and only `admin` can suspend. The statement now says "while versioning is on". |
| C-18 | A voter is replaced within a minute | The copy takes time in proportion to the catalog. The statement is now about its start. |
| C-19 | Abandoned shares go within the retention | Not on a server that is down. The changelog now says "usually". |
| C-20 | No format changes before step 5 | The sentence promised a harmless restart and rollback. Trailers keep that: `make upgrade` now reads files that have them with the previous release. Quarantine files [do not](../bugs/erasure/rollback-keeps-quarantined-shares.md), which is open. The sentence now promises less: no format *version* changes. |
| | Only `admin check` replaces a verified share, yet a read reports wrong shares for repair | A read with the admin grant has always had them replaced, and a test requires that. The threat model now names both. |
| C-5 | Pads and projections cross groups uncombined | No conflict. Contributions to the rebuilt share are combined first. Pads are independent of the file, projections are masked, and `make audit` covers both. |
| C-10, C-13, C-16, C-17, C-21 to C-26 | A summary omitted a condition, or understated the code | The summaries now agree with the detailed pages and the code. |
