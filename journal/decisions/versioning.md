# Versioning, purge and the audit of denials

## Problem

`coset rm -r cohorts/$EMPTY` deleted a bucket's files for good, and so could any machine with the `write` grant. A withdrawal ended with
"the servers erase the shares later", which nobody could check. The audit log had no refused request, and called a `stat` a read.

None of the choices below was benchmarked; they were made by counting records and round trips.

## Where versions are stored

| Option | For | Against |
|---|---|---|
| All versions in one table, newest first | One listing iterator | Every lookup becomes a seek, and the stored catalogs need a migration |
| The current version in `o` and again in the history | Simple listing of versioned keys | Keys from before versioning are still in `o` alone, so the merge stays |
| **The current version in `o` alone, the others in `v`** | A lookup of an existing key reads what it read before; no migration | The listing merges two iterators |

`o` holds CBOR arrays, which cannot gain a field. A null version keeps that form byte for byte, and any other is a map around it.

Expiry cannot be one task per version, because a changed setting must reach the versions that are kept already. A bucket has one task,
which walks the table `e` in the order in which entries were kept. That order also makes a delete marker outlast what it hides, so an
expiry never makes an old version current. A tick has no conflict keys, so a lookup by version ID uses ReadIndex.

## A hole in S3's rules

In S3 a write to a suspended bucket replaces the null version wherever it is in the history. So a file from before versioning, overwritten
while it was on, is destroyed by the next write after a suspension, and a `write` grant suffices. Here the kept version gets its own ID
instead. For the same reason an undelete gives a null version its ID. No test of ceph/s3-tests depends on the destruction.

## Undelete

A copy of the old version, as in S3, would pass a whole cohort through the client and charge it twice. Removing delete markers cannot undo
an overwrite. So the entry moves to the top. The first design then chose "the version with the latest time before T" for `--as-of`. That is
wrong after one recovery: it selects the damaged version, which is newer than the restored one. A version now records its undeletes.

## Purge

| Option for the proof | Why not |
|---|---|
| Each server reports its cursor in the dead log | A server that keeps a moved share, or has a gap in the log, would pass |
| The mutation returns the segment IDs | A lost reply, or one stopped server, would leave nothing to check again |
| The existing probe | It reads the index, which drops an entry before the bytes are zeroed |
| **The catalog lists purged segments until a client reports that all servers have confirmed** | Chosen. `Store.CheckErased` waits for a running erasure |

A version that was overwritten a minute before the purge was referred to only by a task, without its key, and a reader could keep it for 24
hours. The record would have been false. Table `x` now indexes retired segments by key, at one more write and delete per overwrite.

## Audit log

The client library refused a write without the grant by itself, so the cluster never saw the most common denial. It now reports it. The
limit is per lab and voter, in memory, because a replicated counter would cost the entry that it is meant to save.

`stat` and HEAD need the sealed metadata, and so the head's segment ID, which also opens the data. The catalog cannot enforce that
difference. It records the client's statement, and marks it, so that an auditor who distrusts a lab can count those records as reads.

## Checks

A reference model with one list per key runs 2,400 random steps against the state machine, with a replay on a second replica. The
simulation and the fault campaign have a client in a versioned bucket; the simulation also searches every store after a confirmed purge.
With `CheckErased` changed to ignore stored shares, that search failed in 1 of the 4 episodes that were run. The audit's comparison of two
files rejected the first cursor of `ListPurged`, a raw database key that joined a name and a segment ID; it is now those two fields.

## Purge during a repair

The [promise check](../reviews/promise-check.md) saw a repair job store a share 5 s after its target had confirmed the erasure. The store was empty at the time of the
question, because the job had written nothing yet. Now a server does not confirm while one of its jobs names the segment, and a job's target
erases at its end what died meanwhile. The client asks all servers twice, because a target can confirm and then accept a job whose helpers have not yet.
At first every participant of any job withheld its confirmation. Seed 14 of the campaign then failed, with 32 servers unconfirmed at the timeout, probably
behind a throttled scrub. Now only a target waits, and only until it knows that the segment is dead, which makes it skip that item.
Aborting such jobs was rejected: every ordinary deletion would then cost a job of up to 2,048 segments.
