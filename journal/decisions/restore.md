# Restoring the catalog

## The problem

A backup records where each segment was. After two groups of a placement had moved, the restored catalog pointed at 42 shares of rank 42:
5 to 17 of 24 untouched files were unreadable. `release-lost-shares` then declared their 30 moved shares "moved away" from the groups that held
them, and the servers deleted them. The design had assumed one move, which repair undoes.

| Option | Why not, or result |
|---|---|
| Keep moved-away shares until a newer backup exists | Doubles the space of a drain for as long as backups fail, and a lost group has nothing to keep |
| Store the history of placements on the servers | A second catalog with its own consistency problems, and no help for backups that exist already |
| Give each placement a successor and let the ordinary move run | One placement's segments can be at several others. A move also needs the write rule, so nothing would be readable with a zone down |
| Let the coordinators search | The groups of the old placement may be dead or removed |
| The leader probes, and switches each segment to where its shares are | Chosen. It depends only on what the disks hold |

Deletion is now guarded per segment by evidence, and not by the operator's command: a share is declared moved away only after a probe or a move
has shown that the segment's placement satisfies the write rule. Confirming by rewriting each record would have been 50 million writes, so a cursor per
placement confirms a page with one small command, and only the exceptions get records. A cursor alone was considered, but one key that was
deleted after the backup would have stopped it for good.

## What else the same case showed, by reading

- A move that is retargeted to its own groups commits without a probe and gave the segment a new sequence number, which ended its protection.
- After `remove-group`, the restored catalog refused the newer configuration, because the group was still in its placements. It would never have
  learned of groups added since, or stored later revocations. The leader's own configuration is now accepted until `release-lost-shares`, and any
  group of the zone stands in for a removed one until the shares are found.
- A first `list-unreadable` probed only the placement, and so advised deleting a key whose shares were in a group that was down. It now asks every server.
- The default voters were the initial ones, from the administrator's copy of the configuration. They now come from the servers that answer.

Format 2 begins with a field of the leader's first command, not with the binary. Otherwise a voter that replays an older entry would write other
records than the voters that applied it before the upgrade. For the same reason the unused count of missing shares stays in the index records.

## Limits

A key that was overwritten within the retention returns to its old contents, and nothing records which keys these are: shares carry no key names.
The docs had claimed that such reads refuse. They now state it, as does `restore-catalog`.

The search takes one group per zone. A segment that was already unreadable at its placement, and recoverable only together with an unfinished
move's shares, keeps all its shares and is listed as unreadable, but is not rebuilt.
