# A renamed file outlasts a restore

## The problem

A backup names the old version. A move that shares segments kept its head, but a copy and a delete did not. A move that encodes the file again leaves nothing that the backup names.

## Options

| Option | Why not |
|---|---|
| Warn, as a rewrite does | The file is still lost |
| Keep the old segments until the next backup | An older backup still loses the file, and a purge of the new name would leave a whole copy under the old one |
| Keep them as long as the new version | Twice the space, without a charge |
| Log every copy and move | Shared ones need only a head, and the keepers never compact their files |
| **Keep the head of a shared original; log an encoded copy as a locked version is logged** | Chosen. The merge already inserts versions |

The write does not wait for the keepers: they copy within a second, and the source stays for the retention, which a lost catalog does not end.

The first design logged no deletions, so a purged copy would have returned as a lost key. Logging them loses a file whose logged version is renamed again, so the copies of a logged version are logged too.
It also [deleted an overwritten key](../bugs/restore/restore-deletes-overwritten-copy.md), so its successors are logged as well. Not logging an overwrite would cost less, but the later expiry of the copy would still delete the key.

## The check

`TestAllFeaturesKeepTheInvariantsOfSharedSegments` runs copies, moves, tags, locks, purges, uploads, renewals, two backups and two restores on the state machine, and plays the servers. After each step, whatever is in use
must be registered and stored, and every segment must have an owner. With 1,200 seeds it found three mistakes of this design: the merge compared the wrong dates when the backup had an undelete, it promoted a locked version that an unlogged one had replaced,
and an inserted copy displaced the only record of a file that had left its key. So a logged version also logs such files. The model does not model shares, so it misses the faults of moves and of key blocks.

## Finding the displaced files

| Option | Why not |
|---|---|
| Scan the key's history and former files, up to a count | Built first. It [lost files](../bugs/restore/restore-displaces-renamed-file.md) beyond the count, and each new way to become current needed its own call |
| Continue that scan in tasks, with a cursor | Each logged write of a key scans its whole history again, which is quadratic |
| Log the kept users of a displaced file too | The merge would replace their keys' current versions by delete markers |
| Log every undelete and promotion | An `undelete -r` would leave all its names with the keepers |
| **An index of shared files by key, which each entry of the log consumes** | Chosen. A file is visited once, and the only trigger is `logVersion` |
