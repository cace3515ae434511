# Tags, the change log, find and expiry

## Problem

Changing one consent code of a 2 GB file moved 6.2 GB, a search took one read per object, a withdrawal missed a renamed copy, and a pipeline could not learn of an upload.
Servers must not read tags, so they cannot search them or expire by them. The rejected options below were compared by reasoning; none was built.

## Tags

| Where | Outcome |
|---|---|
| In the catalog, under a lab's key | There is no such key, and a voter would hold ciphertext of file data |
| The first tags in the head, later ones in a segment | No further write, but a removed tag stays readable in the head, also through every copy of a plain version |
| **Always a segment, bound to the key and the version ID** | Chosen. A tagged write has one more serial round of 75 shares |

The version ID is the head's, so the tags are written inside the head's commit, and one entry registers both or neither.

## The change log

One record per change of a current version, keyed by bucket and sequence. The bounds are in the bucket's record, which every commit rewrites anyway, so a write gains one blind insert and no read or sync.
A task per bucket deletes a range once a week. The audit log would not do: it is global, mostly reads, and lacks the promotion of a kept version.

| How a watcher waits | Outcome |
|---|---|
| Repeated queries | Each has a ReadIndex and an audit record, so the leader's work grows with the watchers |
| An ordinary call that the voter holds | The transport pings every 100 ms and takes the voter for silent, and the call is hedged to all voters |
| **A long poll of 3 followers, of which two must agree** | Chosen. Applied changes are committed, so only a gap needs a linearizable read |

## Find

The index holds keyed hashes, in a file that is encrypted under the client's private key. A search replays the log up to a linearizable end and reads what it lacks. If a version has changed before it was read, the search follows
the log again, at most 10 times, because a rename would otherwise hide it.

## Expiry

A tick has no conflict keys, so a leaderless lookup could return a key after another had seen it expire. The leader therefore scans its own state and proposes the due keys. The age is the lesser of those by the confirmed time and by the
position, so a wrong clock at the write cannot shorten it.

## Measured

On 32 cores with a load average of 630 to 730 from other work, once each. The times are upper bounds, and have not been taken on a quiet machine.

| Trial | Result | Target |
|---|---|---|
| `go test ./internal/search -run '^$' -bench RepeatedFind`: a put, and a search that loads and stores a synthetic index of 100,000 objects | 2.7 s | 2 s |
| 2,350 tagged objects on 75 processes: the first `coset find`, and the second | 14.8 s, 0.13 s | |
| `go test ./test/library -run '^$' -bench Watchers`: from the acknowledgement to the last of 1,000 watchers, over 20 writes | Median 150 ms, worst 1,080 ms | 1 s |
| The leader's traffic in that run, with 1 watcher and with 1,000 | 141 and 253 kB/s | No growth |

A profile of the first shows 0.52 CPU-s per search, four fifths of it in `encoding/gob`, so the 2.7 s were load. A second run of the watchers, at a load average of 1,370, had a median of 194 ms and a worst of 532 ms.

The leader's growth is not explained. A watcher whose second follower is 400 ms late falls back to an audited query, which this load makes likely. In virtual time the audit records do not grow with the changes.

## Wrong guesses

- The CBOR library's `omitzero` never omits a struct that is encoded as an array. The replay of format 4 logs found that.
- The write of the tags shared the timeout of the head's commit. Under that load a tree of 5,000 tagged files ended with an unknown outcome. It has its own timeout now; the tree was not stored again.
- `mc` does not call GetObjectTagging. It reads MinIO's header `x-amz-tagging` from a GET, so a mirror out of Coset lost the tags until the gateway sent that too.

## Not done

- The first search for metadata reads every object's head, and a search with `--versions` lists the prefix each time.
- A restore loses the tags of a version that was retagged or moved after the backup (`TestKnownBugRestoreLosesChangedTags`): the old segment must be erased, and nothing but the lost catalog names the new one. It brings back a newer locked version without them. `admin check` does not read tags.
- The log keeps the name of a purged key for up to 14 days, for labs with the `list` grant. An index keeps it until its next search.
- No bucket tags, S3 notifications, `x-amz-expiration`, or rules with a date or size. A migration keeps neither old versions nor dates.
- The fault campaign and the simulation have no client that tags or watches.
