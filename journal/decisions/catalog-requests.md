# Catalog requests: retries, lookups and moves

## Exactly once, without a clock

A client cannot tell a lost request from a lost reply, and a paused voter can propose a request hours after the client gave up.
A duplicate must neither bring back an overwritten version nor succeed after the client was told "precondition failed".

| Option | Why not |
|---|---|
| Treat a commit as done if its segment is registered | The record goes when the version is collected, and the duplicate then commits again. It does nothing for deletes. |
| Keep results for a fixed time | Safety would depend on how long a process can be paused. |
| Sessions with sequence numbers | State and a round trip per client, for 9,000 clients and for every cold process |
| Results under the upload epoch (chosen) | One more record per mutation, dropped by one range deletion per epoch |

Upload epochs existed already for garbage collection. A closed epoch refuses its requests, so its results can go. The stored result
of a commit is also the segment's tombstone, which lets the shares of a refused commit be freed at once.

Refusals are stored too. The exception is a commit whose disks are not registered yet, as in the first second of a cluster: a stored
refusal would waste a whole upload. The catalog remembers replaced disks, to tell "not yet" from "no longer".

The model test was checked with five deliberate faults: no stored result, no stored refusal, no closed epoch, no retention, and
commits to a replaced placement. Each failed on at least 6 of the 7 seeds.

Wrong guess: that the transport's "not sent" covered every request that never left. A call whose context ends during the dial
returns the context's error, so a client that was cut off from all voters reported an unknown outcome. A test on two busy cores
found it. The client now connects first and sends afterwards.

## Lookups during an election

`BenchmarkReadDuringElection` stops the leader of 10 voters in one process and reports the longest read. The machine was busy.

| Read | Three runs |
|---|---|
| ReadIndex on any voter | 515, 532, 552 ms |
| Leaderless quorum read | 20, 23, 24 ms |

Lookups are leaderless, at the price of 7 requests beside the 54 for the shares. Only one voter sends the segments, which for 10,000
parts are about a megabyte, and that voter writes the audit record. Listings have no single conflict key, and keep ReadIndex.

On separate machines a few lookups still took 565 ms when a dead voter was replaced. The voters disagreed on their membership, and
the lookup waited for the dead one until its 500 ms timeout. It now falls back to ReadIndex once a quorum has replied without a
decision and two hedge delays have passed. The longest lookup in five runs of `BenchmarkLookupDuringVoterReplacement` was 17, 38, 57,
503 and 504 ms before, and 28, 43, 49, 92 and 94 ms after, on the busy machine.

## Grace period of a returning zone

The first controller started a group's grace period when the group went down. On separate machines, a zone was partitioned for
longer than that. Its groups returned within 2 s of each other, and the first ones were given 13 placements of the others. The grace
period now runs only while the zone has a group that could take the placements, and a voter is replaced only by a server whose group
has been up for the settling time.

## Restore

Keeping the unregistered shares of the lost epochs is not enough. A move after the backup leaves shares in a group that the restored
catalog does not expect, and it would declare them moved away while the old group has already deleted its own. So no segment from the
backup is declared moved away until the operator releases the lost shares.

A client also cannot accept an old voter's word that its map is current, because every surviving server has the same stale map. After
12 failed rounds a call searches the initial voters and random servers for a newer one.
