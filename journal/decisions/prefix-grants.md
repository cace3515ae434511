# Prefix grants and people

## Problem

Only the CA could give access, and only to a whole bucket. The audit log named labs and no person. A sequencer needed `read` on every patient to resume an upload.
[The design](access.md) and [its review](../reviews/access-design.md) give the reasons for the rules; this entry says what was built.

## Grants

The bucket's administrator signs the bucket, prefix, recipient, actions and expiry. Every writer signs "this segment belongs to this key" with the segment's write key, in 112 bytes that the catalog stores.
For segments of 790e806, `grant create` opens each trailer under its key, and signs with the lab's key.

| Who | Checks |
|---|---|
| Voter | `grantaccess.FindNeed` lists the requests that a grant can allow. The handler then sees a caller with that one permission, for that one request. Any other request, also a future one, is decided by the certificate alone |
| Share server, read | Both signatures, the prefix, the expiry, the signer's certificate, its own revocations, and two voters' word that the segment belongs to a current version |
| Share server, write | The same for the descriptor's **scope**, the hash of the grant's prefix |
| Reader | That the scope covers the key |

| How a server gets the evidence | Why not |
|---|---|
| In each read request | About 1 KB to each of 54 servers per request, a change of the read path, and the voters must be asked anyway |
| Stored with the share | Repair, moves and the store's format would have to carry it |
| **It asks two voters** | Chosen |

A voter relies on a linearizable read for 2 s, for all recipients together, and a share server on the voters' answer for 2 s. Both renew in the background after 1 s. A refusal is always linearizable, so a new grant works at once.
So a commit of a revocation holds everywhere after 4 s, even on servers that are cut off. The cost: recipients' transfers wait during an election, and a lab without any grant gets exit code 4, not 5, while the catalog is down.

`grant revoke` also sends the revocation to every server, which syncs it. It succeeds once all servers of 38 share indexes have it, so the others have at most rank 37. A restored leader refuses all grants until it has merged the
sets of 50 indexes, which share 13 with those. A server that missed one copies it from the catalog within a minute of its start, or hourly.

## People

`gateway/sts` verifies the token with `coreos/go-oidc`, and `gateway/auth` seals the identity into the session token, so gateways store no session. Each request applies the present keys file, again every second while it runs.
The person follows the call ID in a request's body, and is stored inside the audit record's caller. A new field would have made that array unreadable for tools of 790e806.

## Sync without `read`

| Option | Why not |
|---|---|
| A keyed hash of the file's time and size, stored with the version | No journal, but the catalog would hold a function of sealed metadata |
| A journal of version IDs | A lost reply to the commit leaves a file in a write-once bucket that can be neither compared nor replaced |
| **A random ID, written to the journal before the upload and stored as the version's writer session** | Chosen |

A writer may ask for the summary of a key that is absent or that its own lab wrote.

## Measurements

MEASUREMENTS

## Wrong guesses

- A write whose grant was revoked should fail on the servers' refusals. It ended after the first three, which look like an outage, and retried until its timeout. The client now asks the catalog every 2 s.

## Not done

- A recipient cannot read unfinished uploads, so only the gateway that began its multipart upload can complete it, as for a write-only lab.
- What a client of 790e806 writes after `grant create` stays unreadable for recipients until that command is repeated. The error says so.
- A share server asks per segment, also for the 250 stored parts of an old file. A question per version would need a second kind of evidence.
- `--to` accepts a name that no lab has, because enrolment is offline.
