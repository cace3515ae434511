# A root key that stays offline

## Problem

Every enrolment, grant change and revocation needed one unencrypted key that can certify a reader of every file. [The design](access.md#the-root-and-limited-keys) lists limited keys in the signed
configuration, and [its review](../reviews/access-design.md) asks that their revocations be signed. This entry says what was built, and [a second review](../reviews/keys-and-locks-code.md) read the code.

## Certificates

A limited key has no certificate, so no verifier can take it for a CA. Every request checks the lab's claims against the key's present entry. Its directory has the layout of the root key's,
so `enrol`, `renew`, `set-grants` and `revoke` are the same code.

| Way around the scope | Guard |
|---|---|
| The pattern `*` covers `admin`, whom the key could revoke or pose as | The root key lists each lab whose grants exceed the key as excluded, whenever it issues or adopts a certificate |
| The key certifies itself under a name that has a prefix grant in another bucket | That grant is void unless its signer passed `--trust-limited-keys`. The design accepted this, although the key then reads another bucket |
| The key certifies the public key of another bucket's administrator. The catalog takes that for a renewal without the bucket, and revokes its grants | A request's signer must be the connection's key, and a renewal must keep the name. The first version had this hole |
| The root key's `renew --all` certifies a thief's labs, which then outlast the key | It omits the labs of limited keys |
| The root key's `set-grants` or `renew NAME`, or a successor's `renew --all`, does the same | They need the lab's signing request, or `--trust-limited-keys` |
| A serial from the future blocks a lab's renewals, or overflows the root key's counter | Verifiers refuse such a certificate, and `update-ca` such a revocation |
| An outdated copy of `ca/` lists a removed key again | A removal is a revocation, which no configuration may drop. Nothing narrows a key |

## Revocations

| Option | Why not |
|---|---|
| A set of its own in the catalog and on each server, with a gate after a restore, as designed | A second copy of what the signed configuration has: delivery, storage, the gate at a start, and survival of a restore |
| The limited key signs the next configuration | Two keys fork it, and the offline root key is always out of date |
| Signed lists in the configuration, each of which raises its serial | A stolen key and one lying server can raise a server's serial above the root key's next one, which that server then never fetches |
| **Signed lists beside the root key's payload, merged by union** | Chosen. The serial stays the root key's, and a digest shows other lists |

Any order of arrival gives the same bytes. A list over a key's limit is skipped, so it blocks neither the root key nor another key. A removed key's lists are dropped: `apply-config` refuses that until
the root key has adopted them, and `--force` discards a thief's.

The cost: a revocation needs the catalog and an `operate` grant, like the root key's. It has no lease, so a server that is cut off serves its one share until it is back.

## Measurements

A local cluster of 75 processes, one limited key with 9,000 labs, and 32 cores that other work kept saturated.

| Command | Seconds |
|---|---|
| `enrol --inventory`, then `publish-certificates` | 13.2, 6.2 |
| `set-grants --inventory` that changes 100 labs, then `apply-config` beside `issued/` | 0.9, 3.6 |
| `apply-config` of one revocation, until all 75 servers have it; three runs | 0.89 to 0.94 |
| The same with 8,100 earlier ones, which make the file 287 kB | 3.2 |
| `secrecy-report` | 2.3 |

Every server receives and verifies the whole list again for each revocation.

## The passphrase

Keys are age files under scrypt. Without a terminal or a named file, a command generates 128 random bits into `ca.passphrase`, outside `ca/`, and says so. Refusing would break every script,
and a plain key would make the unsafe case the default. Such a passphrase needs no slow derivation, so it costs milliseconds; a typed one costs 1.4 s.

A plain key is not encrypted at its next use, as designed: a script would then create a file that nobody knows to back up. It gets a warning. `coset dev` keeps a plain key beside the administrator's.

## Not done

- A lab of release 0.4.0 cannot use a limited key's certificate, and keeps its old one until that expires.
- Directories learn each other's changes only by `fetch-config` and `update-ca`. A lab that two of them enrol gets two keys.
- No alert precedes the expiry of a limited key. Its certificates end with it, and those warn.
- The secrecy report lists no prefix grants, and sees unpublished certificates only with `--issued`.
