# Late writes: the catalog refuses a mutation whose key has changed since it was sent

## The problem

A client gives up on a request, and writes, deletes or purges the key again. The abandoned request then arrives and undoes that.
[Tickets](../bugs/gateway/late-mutation.md) exclude this between a gateway and the catalog, and [a probe](../bugs/gateway/retransmitted-s3-request.md)
between a directly connected client and a gateway. Behind a proxy that stays connected, 0.4.0 guessed: it kept two tables of clock offsets and one of
deletions, waited a second for a close, and looked the key up before the upload. It missed a delayed body, a constant delay, a deletion through
another gateway, every request of a write-only gateway, and a purge. A PUT that was signed 5 s before `rm --purge` and delivered 5 s after it made the file readable again.

## The rule

A mutation commits only if its key is unchanged since its header arrived, and since one second after its signature's time, which has whole seconds.
It also needs that no purge has covered the key since the signature's time itself. Otherwise it gets 503, and the client signs it again.
A presigned URL may be used repeatedly, so only the arrival and the purge count for it.

## The mechanism

**Positions.** Every command of the catalog gets a position: `max(previous + 1, the leader's reading)`, in nanoseconds. The reading comes from the leader's monotonic clock,
with an offset that it has set as a follower, each time that it applied a reading. Two facts follow. Positions order all changes. And the difference of two positions is
at most the real time between them, because a reading is applied after it was taken. A new leader takes readings, and accepts mutations, only after it has applied all earlier terms.

**One query per request.** At a mutation's arrival the gateway asks the leader, in the background, for its last applied position A and its reading N. The limit for a time t is
`min(A, N - (now - t))`, with `now - t` from the gateway's monotonic clock. Every later command is above A. Every applied one that was proposed after t is above the second term, by the second fact.
The query's own duration is uncertain. For a purge it counts in full. For other changes up to 250 ms of it are forgiven, or else a write that follows its client's own could be refused. So "arrival" means the
leader's answer, at most 250 ms later. A slower query is repeated once, so that an election is not taken for a slow reply.

**The check** is in the state machine, after the request's other conditions, so a lost race for `If-None-Match` is still a 412, and a repeated completion still succeeds. It compares two integers and needs no read grant.

| Record | Holds | Lifetime |
|---|---|---|
| Current version | The position at which it became current | The version's |
| Tombstone, under a hash of bucket and key | The last delete, also of an absent key; the last version and when it ended | Until the next write. It expires only if it is older than a day **and** not among the newest million. |
| The same for a bucket, and for its versioning, lifecycle and CORS rules | The last creation, deletion or setting | The same |
| Purge tombstone, under the length and hash of the key or prefix | The last purge, also one that matched nothing | Permanent, as the purge markers are: one per distinct argument |

`RecordedSince` is the position after which every change has its record. A request with a lower limit is refused. The end of the upgrade, a restore and the expiry of a tombstone raise it.
A rewrite, the expiry of a kept version and the destruction of a noncurrent one are no changes. An acknowledged request that leaves the version in place is one: a repeated PUT in a write-once bucket, or an undelete of the current version.
At first it was not, and a tester (a model) had a late DELETE remove such a key. A delete that has no effect is never refused. One late key refuses a whole `DeleteObjects`, because clients repeat a 503 but not a failed key.

**A purge takes at least 1.1 s.** A signature in the second of the purge may be from before it, so it must be refused. `Purge` returns in a later second, and a PUT that follows it is then accepted.

**Ranges** use the same records: a version carries the position after which its key has had no other. An expired tombstone raises that position for the keys created later, which is sound for a reader with a token. It does not
mark them as overwritten, or no new key could be read with static keys.

## Faults

| Case | Result |
|---|---|
| Leader change | Loses the latency of one commit, so earlier changes look that much newer: at worst a needless 503. After a restart of all voters, the downtime is lost likewise. |
| A deposed leader answers the query | Its A is too low: at worst a needless 503 |
| A wrong or stepping wall clock on a server | No effect. It only sets the first position, and the jump at a restore. |
| Client's clock d behind the gateway's | It cannot change a key within d of the last change. The 503 names the gateway's time. |
| Client's clock ahead | Only the arrival counts |
| Restore, lossy recovery | Positions jump above the lost history, and every request from before is refused. A limit above the current position is refused too. A purge that the restore has lost is lost here too. |
| Bucket deleted and created again | The new bucket keeps the position of the deletion, as a change of every key |
| Catalog format 4 | The gateway refuses mutations and names the remedy. Gateways of 0.4.0 send no limits, and work as before in both formats. |

Creating an upload, a part and an abort are not checked. None replaces anything readable: a completion names each part by its ETag, and a purge removes the key's uploads.

## Cost

One more request to the leader for each mutation, answered from memory. It overlaps a PUT's upload, and precedes a delete.

Of simultaneous writes of one key, all but the first get 503. With boto3, two gateways and 75 servers, five rounds of simultaneous 1 kB PUTs gave:

| Writers | Retried once | Retried more | Failed with the default 5 attempts | Failed with 3 attempts |
|---|---|---|---|---|
| 2 | 5 of 10 | 0 | 0 | 0 |
| 8 | 30 of 40 | 3 | 0 | 0 |
| 32 | 103 of 160 | 35 | 0 | 5 of 160 |

None of 1,000 sequential puts and deletes of one key was refused.

**A mistake.** The leader's clock first kept the origin of its monotonic clock, 100 years, because that exceeded the first position. The jump at a restore would then not have been ordered
by the wall clock. The test of a request from before the end of the upgrade showed it.

## Options

| Option | Verdict |
|---|---|
| A lookup before the commit (the prototype) | Not atomic, needs the read grant, and sees no deletion or purge |
| The request's age in each commit, against the leader's wall clock | Saves the query. But a leader whose clock is ahead admits late writes, a delayed commit understates its age, and over a long upload the drift of two clocks refuses a write that follows a delete. |
| The catalog's tick clock | Has a resolution of 1 s, which would refuse every quick overwrite |
| Acknowledge a late write and drop it | Linearizable for plain overwrites, but with a slow clock it loses a write that was not late |
| Exempt requests that commit within a second | Spares concurrent writers of one key their retries, but is one more timer under which a write is lost |
| Tombstones that expire by time alone | Forgets early in a quiet cluster, and is as large in a busy one |

## What no gateway can fix

Behind a proxy that stays connected, an abandoned request equals a live one unless its signature dates it. That leaves a delayed header together with a change within the second of the signature,
a clock that is ahead, or a presigned URL. `If-Match` is sound there. The probe proves an open socket, not a waiting program: on loopback the send queue was empty after a client had timed out without closing.
