# One supported predecessor, and one offline migration

## The problem

Release 0.4.0 could share a log with voters of three earlier releases, and roll back to two of them. For that it had 80 conditions in 47 files, 51 of them in the
state machine, and a second implementation of blocked buckets in the leader. Each fix that needed a new record was off until the upgrade had ended, so seven
known issues existed only in that mode, one of which lost acknowledged writes. Format 5 would have added a fourth set of rules.

## The choice

Only 0.4.0 with an ended upgrade rolls. Until the end of that upgrade, a new feature refuses; it does not degrade. Everything older is converted while it is stopped.

**The gate** is a log command that 0.4.0 does not know, so its voters stop there. It sets `Map.CatalogFormat`, which two voters confirm to a client.

| Predicate | Why not |
|---|---|
| The signed configuration | A client or server can have it before the catalog does, and would send fields that a 0.4.0 leader drops. |
| The stored `FormatVersion` | A 0.4.0 leader copies it from the configuration into its own command. If an old `apply-config` applied the end of the upgrade, both releases would reach version 5 with different rules (`TestEarlierLeaderDoesNotEnableFormat5`). |

A stopped voter is not enough, because 65 of 75 servers are no voters. The ALPN identifier tells the releases apart, and servers refuse servers of 0.4.0 afterwards.

**The migration** exports every server, converts the most recent applied state on the CA's machine, and installs it as the restore file of a new catalog, with a new lineage.

| Option | Why not |
|---|---|
| Each server converts itself, and the election picks the state | A follower with an unapplied entry can neither apply nor drop it, and cannot know whether another voter has applied it. A catalog of 0.2.0 also needs the CA, for its first lineage. |
| Keep the old state machine in the migration | About 5,000 frozen lines, for the last second before a power loss. |
| Apply the remaining entries under the new rules | The old leader has answered them under the old ones. A refused rewrite could succeed, and an acknowledged commit be refused. |
| Restore a backup | It blocks buckets and marks every segment as unconfirmed, because it must assume lost commits. |

A voter does not sync what it has applied. After `kill -9` of all servers directly after a put, no voter had applied that put durably, and all had it in their logs
(`TestUpgradeMigratesKilledCluster`). Taking the applied state alone would have lost it. The conversion therefore refuses while any log has a later entry that
somebody may have waited for. Ticks, server updates, confirmations of certificates, the voters' reports of reads and one change of the voters are dropped. All six stored clusters, which were stopped cleanly, pass.

The server's new configuration is the last write of an installation, and a server with the old one refuses to start. A repeated conversion draws a later catalog,
so two files never claim one position. The first version gave the catalog the index of a recovery, and each migrated cluster then waited 12 s for leases that no running voter had.

## What stays

Records of every format decode, and shares of format 1 are read. `state/audit_history.go` stays too, although it serves only times before format 4: a cluster that rolled to 0.4.0 has such
a history, and never passes through the migration.
