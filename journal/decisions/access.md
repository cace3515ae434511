# Grants, people, locks and an offline root

This is a design on paper, by a model that read the code. **Nothing was built, run or measured.** The first section checks another author's design; the rest has had no independent check.
**Grants and people have since been [reviewed](../reviews/access-design.md) and [built](prefix-grants.md), with changes that take precedence. So have [locks](locks.md).** So have [the root and limited keys](offline-root.md), and an [origin check](origin-check.md) replaces the peer keys.
It needs catalog format 5, and supersedes the storage of revocations and locks in [the formats](new-formats.md#catalog-format-5).

## Check of the names

Signed statements hold for the scope. One lying follower or share server gains nothing: two voters must agree, and a grant serves only its recipient. Nine sequences got through, and
[the design](new-formats.md#names) now has their corrections. W is a recipient of `A/`.

| | Sequence | Correction |
|---|---|---|
| 1 | With a lying leader, W commits `A/x` with the sources of `B/secret`. Reads fail. But a copier, or `grant create`, authenticates only the head and signs for those sources. W fetches and decrypts their shares | A signer verifies each source |
| 2 | The same commit passes an honest catalog, and W's reference blocks the purge of `B/secret` | A commit needs `read` on the key that holds each foreign source |
| 3 | W writes a head for `B/y`, and a lying leader serves it. A reader of 790e806 ignores the grant in the writer's name | A descriptor that such readers refuse |
| 4 | A revoked administrator signs a grant, and a lying leader confirms it. `VerifyMessage` checks neither expiry nor revocation | The signer must be an administrator at each request |
| 5 | A revoked lab's name is enrolled again, and inherits its grants | A grant names the public key |
| 6 | After `mv A/x B/x`, a kept version still refers to the segments, and W reads on | Grants do not cover kept versions |
| 7 | A revocation is on 39 servers. The other 36 reveal up to 24 of a row's 42 dimensions to a reader that kept the key. With 600 servers, a placement may have none of the 39 | Every server stores it |
| 8 | A blocked bucket serves new versions, so a revoked grant works until the restored leader has read the revocations | A separate gate, below |
| 9 | A limited key is an intermediate CA. `verifySigner` and `verifyChain` take any such CA for the root's successor, so it can sign configurations and certify servers | No intermediate |

**What remains.** With a lying leader, a recipient can read every unerased segment that ever had a name in its prefix, even one that was moved out before the grant. The leader can also commit, within the prefix, what a recipient stored before its revocation. A past reader keeps only what it learned.

### Renames without moving data

**A recipient's rename inside its prefix can share the sources.** Its old statement is still in the prefix, so it signs no name. The new head's descriptor commits to the sources, and each server
stores that head only if the writer may read them now. A reader needs shares of rank k, so honest servers have checked that. An expired grant creates no head.

If a grant covers the destination but none of the sources' statements, the client encodes again. A name for that grant would need the recipient's signature to outlast its access.

**`aws s3 mv` can too.** UploadPartCopy stores no data. Its part record names the source key, version and range, and holds a reference to the sources. The gateway signs that with the upload and part number,
and a completion accepts only its own lab's signature. So the catalog cannot name another file.

If the parts are exactly one version, the completion commits a copy. Otherwise it encodes the ranges then. Both check `read` again.
A part with a requested checksum is copied as today.

## Revocation

A **revocation** is a signed record that ends a grant, or a lab's certificates under a limited key. Revocations form a set that only grows, so two copies merge by union.

1. The client commits it in the catalog, and sends it to every server. Each verifies the signature and syncs it.
2. The command succeeds once two thirds of the active servers have it, and 3 s have passed since the commit. Otherwise it exits with 4.
3. Servers follow the catalog's set, and also compare its hash with one random server every second.
4. After a restore, or a recovery that may have lost commits, the leader merges the sets of half of the active servers. Until then the catalog refuses every prefix grant and every limited key's certificate.

**Argument.** A share server keeps the voters' approval of a grant for 3 s from its question, by `bootclock`, and checks it on every request. So isolated servers stop too.
Two thirds and one half of 75 servers have 13 in common, so 12 wiped or lying ones cannot hide a revocation from a restore. A lying leader delays it only at servers that neither the client nor an honest server reaches.

Voters and share servers each check expiry by their own clock, so one slow clock extends nothing. A revoked *certificate* has no such lease: a server that is cut off from all others still serves its own share.

## Narrow grants

`BUCKET:list` allows listings without segment IDs. `audit` allows the audit log and the secrecy report. A writer may ask whether a version that it wrote is current, so `sync` resumes from a local
journal of its uploads without `read`.

## People

`AssumeRoleWithWebIdentity` verifies the issuer, audience, expiry and an asymmetric signature with `coreos/go-oidc`. A `[[role]]` in the keys file maps claim values to buckets, prefixes and actions.
Prefixes match as in grants.

The token gains a section, `coset1.CLAIMS.IDENTITY`. It holds the issuer, subject, role, matched claims, and the times of issue and expiry. It is encrypted, because presigned URLs show tokens.
The secret key is an HMAC of that section. Both keys derive from the lab's private key, so gateways store no session.

- A session ends with the OIDC token, unless the role sets a duration of up to 12 hours.
- Each request is checked against the present file. A `[[revoked]]` entry ends a person's earlier sessions, and no restore touches it. An error in such an entry voids all roles; today's rule, which voids only the entry, would restore the access.
- **Running requests are checked every second, and before their commit.** Today `authorize` runs once, so a long GET outlives its key pair.
- **A token from STS has no position and marks no version.** SDKs refresh it during a download, and the AWS CLI caches it across processes. Either would break [rules 2 and 5](pinned-ranges.md), so it
  reads like static keys. `coset gateway credentials` adds the pin for one process, and keeps the identity.
- Every catalog request carries the issuer and subject, and the audit log pairs only records of the same person. The person is the lab's assertion.

## Locks

**Time.** The leader's wall clock may be wrong, and the catalog's time has no date and returns with a restore. So the leader commits the **confirmed time**: the median of a majority of the voters' wall clocks, at
its election and every minute. Expiry and default retention use only that. One wrong clock leaves it between two correct ones, given at least three. It may fall again.

**Rule.** One function of the state machine destroys versions, and refuses a locked one, for deletes, purges, expiry, rewrites and bucket deletion alike. A date only rises.
A purge that meets a lock names the version, marks it **withdrawn** and fails. Voters and the head's holders then require `admin` to read it, and a task purges it when the lock ends.

**Restores.** A date in a share's record is not enough: a version newer than the backup would keep its shares and lose its name. So the head's holders store a **lock record**: the version's catalog records,
the bucket's lock settings, the date, hold and withdrawal, and a sequence number above those of earlier restores.

- The client asks the holders to fetch it from two voters, and reports success once they satisfy the write rule. Clients of 790e806 cannot write to such a bucket.
- Coordinators replace a missing record as they do a share. A move's source keeps its share until the successor has the record.
- A restored leader collects the records from holders of rank k in each placement. It takes the latest one that 13 holders confirm, and inserts a missing version as a kept one.
- Until then it declares no segment dead, unblocks no bucket and refuses `release-lost-shares`. An administrator may waive a lost placement.

A lying leader can still delete a locked version.
A reader that kept a withdrawn version's manifest can still fetch its sources.

## The root and limited keys

The root key is encrypted with a passphrase by `filippo.io/age`, and read from a terminal or a file outside `ca/`. An existing plain key is encrypted at its next use; its backups call for a rotation.

The signed configuration lists each **limited key**: its public key, expiry, buckets, permissions and lab names or name prefixes. No name belongs to two keys.

| Key | Can | Cannot |
|---|---|---|
| Limited | Enrol, renew and revoke its labs, and so read its buckets | Certify a server, `*`, `operate`, `audit` or another bucket; revoke such a certificate; sign a configuration or lineage |
| A bucket's administrator | Create and revoke grants; set locks | Shorten a date |
| Recipient | Its actions in its prefix | Pass the grant on |

A verifier finds a certificate's issuer in that list, and refuses it if any claim, timed grants included, exceeds the entry. Older programs know no such issuer, so they refuse; its labs need the new client.
Removing the entry ends all its certificates; the root then adopts its revocations. The catalog refuses serials from the future, which would block renewals.

Enrolment publishes the certificate, so that `--to LAB` finds a key. The owner trusts that name's issuer.
The root is still needed for new servers, for limited keys, and once a year for the certificates of servers and operators.

## Servers' keys

An intruder that copied a server's secrets can sign whatever the server can. Only the address in the signed configuration tells them apart. In the catalog, the intruder could record a successor first.

A server keeps its root-certified key for clients and the lineage. Connections between servers use a **peer key** in TLS, which changes before each key renewal.

1. The server syncs a new key and a link (count, public key), which the previous key signs. A new root-certified key starts a new chain. It erases the previous peer key.
2. Each server stores a **pin** for every other: the newest count and key. It accepts no other key, and closes connections under an earlier one.
3. **A pin advances only by dialling the configured address**, and verifying the links from the pin. That happens at a start, hourly, and when a peer presents a higher count.
4. A server sends nothing of a generation to a peer, or through it, until it has refreshed that pin since it learned of the generation.

**Argument.** After step 3 a stolen key is refused. An intruder can advance a pin only by also controlling the address at that moment. The real server is then refused, which raises an alert, and `replace-server` ends it.
An intruder that controls the address can also still receive that index from clients, so it counts as holding the server.

## Build plan

Piece 0 owns the shared files: the catalog's messages, commands, keys and endpoints, `shareapi`, the store's record, `topology/config.go`, the public package, `server`, `go.mod` and command registration.
Paths are under `internal/`; a star marks a new package.

| | Piece | Owns | After |
|---|---|---|---|
| 1 | Grant, prefix and statement formats | `grant`*, `coding/segment` | 0 |
| 2 | Limited keys' verification; `list`, `audit` | `identity` | 0 |
| 3 | Encrypted root, limited keys' commands, inventories | `provision`, `cli/ca`, `devcluster` | 2 |
| 4 | Revocation set and exchange | `revocation`* | 1, 2 |
| 5 | Catalog: grants, people, confirmed time, locks, restore gates | `catalog/state`, `catalog/service`, `catalog/readlog` | 1 |
| 6 | Share servers: grant checks, lock records | `share`, `repair/scheduler` | 1, 4 |
| 7 | Clients: statements, grants, locks, `sync` | `client`, `cli/object`, `filesync` | 1 |
| 8 | STS, roles, repeated checks; then Object Lock and part copies | `gateway`, `gateway/sts`*, `.ci` | 0; then 5, 7 |
| 9 | Peer keys | `peerkey`*, `transport` | 2 |
| 10 | Secrecy report, threat model | `admin/secrecy`*, `cli/admin`, `docs` | 3 |

## Open

- Peer keys need a proof together with renewal. A server with an empty disk has no pins, and trusts its first dial. A peer key must survive the loss of `data/`, though all other mutable state is there.
- Under a grant, 54 servers ask two voters about each version every 3 s. Batching may not suffice for small files.
- The overlap of 13 assumes that most servers remain between a revocation and a restore; new ones rely on the exchange.
- The time to collect 50 million lock records, and whether 250 part records stay below 1 MB.
- The passphrase of an unattended `cluster init`.
