# Review of the upgrade, the migration and the arbiters

This is a model's review of 550a548. It compared both designs with the code, and then tested process clusters.

## Arbiters: two defects

**One empty disk lets a replaced catalog serve again (wrong answer, lost write).** A lease set of 30 and a quorum of 46 share only one server, and a server
without a stored record counts. With 29 servers and 7 voters cut off, the other 46 recovered the catalog. One of the 46 then restarted with an empty disk beside the 29.
The old catalog listed a deleted key, and acknowledged a bucket that was later lost. Both catalogs served at once.
The proof excludes this by A2, but the manual warns only of empty disks in several groups.
Ignoring servers without a record would cover empty disks. Old disks need an intersection larger than a group, or a quorum after a lease has expired.

**The record can name groups that no longer exist (availability).** A record changes only while a quorum of its own set answers, but `apply-config` removes groups that it still names.
Two sequences left 75 running servers, of which 76 had to answer:

1. Four of nine groups fail in turn, and are then drained and removed.
2. The upgrade ends with `--force` while four added groups are not installed. The first record has all nine, also after their removal.
   The manual says that such groups count only until the upgrade has ended.

`doctor` reported no problem. After a restart, the cold start and `recover-catalog --confirm` refused. `restore-catalog`, tried in the second sequence, refused too.
The catalog should refuse both steps, and `doctor` should report a record that cannot change.

No counterexample to the theorem was found within its assumptions. It says nothing about progress.

## Upgrade and migration: no defect found

In the state machine's changes since 790e806, no difference was found that lacks the format 5 condition and is reachable after an ended upgrade to 0.4.0.

A rolling upgrade with one group's rollback ran under 8,375 requests of old clients and gateways, with kills, pauses and partitions. No voter logged a different state.
Of 112 keys, 111 were linearizable, and one search timed out. The checker predates the 412 for ranges and reads by alias, so those requests were excluded.
One read has no audit record, because a voter that is replaced before format 5 cannot report it.

A lossy recovery with voters of both releases, followed by a rollback and a forced end of the upgrade, kept every key.

Clusters of all four releases, and one with an unended upgrade, were migrated, with 12 to 15 kills of the migration each. Four had been killed under load.
Twice the conversion refused an unapplied entry, and its advice worked. Every key was right, and each migrated backup restored.

Not tested: `--fenced`, `--lost`, suspended machines, faults during a joint record, and loss of unsynced writes.

## Outcome

The three scripts about the arbiters pass. Once a lease has ended, a restarted server may be left out of the count until a leader has confirmed it. The first record names only installed groups.
A dead group leaves the arbiters once it is rebuilt, and cannot be removed before. [The decision](../decisions/arbiter-groups.md#what-the-review-found) has the reasons and the remaining limits.

## Second test, after the fixes

Another model ran the three scripts, which pass, and 13,874 operations on 192 keys under kills, wipes, rolling restarts, partitions and a group's rolled-back disks. Every key was linearizable.
It found one cost of the fix: with only 43 servers up, a lease that ends while 14 of one group restart does not return until more servers run. The known issues list that.
