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

`go test ./test/grants -run '^$' -bench Lookup -benchtime 1x -timeout 30m`: 100,000 grants that 9,000 labs have signed, against a catalog without any, in 9 alternating rounds. Disks and network are in memory,
and the 32 cores were shared with other heavy work. Each of the 2,000 keys has its own grant and signer. The target is a ratio of 1.10.

| Median latency of a lookup, over the baseline | Median round | Worst round |
|---|---|---|
| By the certificate, round trip of 20 ms | 1.01 | 1.02 |
| By the certificate, no round trip | 1.04 | 1.06 |
| By a recipient, 20 ms; most lookups are a voter's first use of that grant and signer | 1.10 | 1.12 |
| By a recipient, no round trip | 1.09 | 1.32, in the first round |

A later run, on a machine at 5 to 20 times its cores, gave medians of 1.00 and 1.01 by the certificate, and for a recipient **1.13** with 20 ms (worst round 1.23) and 1.06 without (1.31).

Without the voters' cache of grants, a check took 230 µs of processor time, against 160 µs for the lookup itself, and a recipient's ratio was 1.20 in every round (10,000 grants, no round trip). The cache helps only from the second use.

| On 75 processes, same machine, 3 runs | By the certificate | By a recipient |
|---|---|---|
| Read of 300 MB: servers' CPU-seconds | 2.8 to 3.9 | 3.6 to 4.7 |
| 384 reads of distinct 4 KB files in 8 s: the same, idle work included | 16 to 17 | 32 to 36 |
| Their median latency, on a saturated machine | 21 to 32 ms | 156 to 350 ms |

So small files are costly for a recipient: each of 54 servers asks two voters about each segment. `grant revoke` took 0.4 s.

## Wrong guesses

- A write whose grant was revoked should fail on the servers' refusals. It ended after the first three, which look like an outage, and retried until its timeout. The client now asks the catalog every second.
- A revoked `get` into a slow pipe went on for 6 s, from its read-ahead. The same question now ends that.
- Any version of a key in its retention opened every segment with that name, also one that had been moved out of the prefix. The voters now check that the segment is one of that version's.
- A server kept the first expiry that it heard for a revocation, so a lying catalog could have made it forget the administrator's. It keeps the latest.
- Opening a trailer by itself fails for a head with parts. Only the upgrade test, with files of 790e806, showed that.

## Not done

- A recipient cannot read unfinished uploads, so only the gateway that began its multipart upload can complete it, as for a write-only lab.
- What a client of 790e806 writes after `grant create` stays unreadable for recipients until that command is repeated. The error says so.
- A share server asks per segment, also for the 250 stored parts of an old file. A question per version would need a second kind of evidence.
- A server takes at most a million revocations. A lying catalog or an administrator of several buckets can fill that, and `grant revoke` then exits with 4.
- `--to` accepts a name that no lab has, because enrolment is offline.

## Lookups on a quiet machine

`BenchmarkLookup` of `test/grants` at 4d0618f1, with 100,000 grants on 32 vCPUs. With a round trip of 20 ms, the last 7 rounds took 22.9 to 23.2 ms without grants, the same for a certificate's holder, and 23.5 to 24.0 ms for a
recipient: 1.03 times. One round without any delay took 2.9, 2.9 and 3.3 ms, so a recipient pays about 0.4 to 0.8 ms, which is 13% on loopback.
