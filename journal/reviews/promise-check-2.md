# Thirteenth promise check: the index, the deletion queue, the lineage and the upgrade

This is a check by a model that did not write the code, apart from the fixes below. Its recorder, checker and disk scanner are new, and are not in
the repository. [promise-check.md](promise-check.md) has the earlier checks. No recorded history broke P1, P2 or P4. One [promise of a purge](#violations) was broken.

## Promises

| Source | Promise | Sequences |
|---|---|---|
| P1, P2, P4 | An acknowledged write survives a group plus 2 and restarts. Reads and listings return the latest version or refuse. A refused change has no effect | All |
| consensus.md | A recovery needs half of all servers plus 8, and a replaced catalog never serves again | 1, 3, 4, 10 |
| catalog.md | No step of a restore deletes a needed share, and revocations stay | 4, 6 |
| disks.md | The index is a cache. An inferred death quarantines, and the share comes back | 6, 7 |
| versioning.md, labs.md | After exit code 0 or 3, no server holds a byte of the key's shares. `sync` does not store a purged key | 1, 2, 4, 5, 7 to 9, 11, 12 |
| upgrading.md | Old clients keep working, and old data opens | 9, 10 |
| scrub.md | A finding is durable, and fails `wait-healthy` | 11 |
| operations.md, throttle.md | `operate` reads no file. Clients cannot starve repair | 1, 13 |
| monitoring.md | The margins are lower bounds, and `wait-healthy` goes by what the servers hold | All but 5 |

Not checked: secrecy (P3, P5) beyond a search for plaintext, lying servers, the loss of unsynced writes, full disks, slow links, the gateway, and the throttle's latency targets.

## Method

Each sequence has a new cluster of processes, with 5 groups unless stated, on one 32-core machine with a load average of 20 to 290. Ten callers of 5 library clients, one
per zone, get, list, put, put with a condition and delete on 6 shared keys, and put new keys. Porcupine checks each key's history, which ends with a read of every key.
The scanner parses the servers' logs, and computes each file's margin for comparison with `status`. After a purge it searches for the records, and for 24 bytes of each share.

The counts are operations, with the refused and the unknown ones in parentheses; a listing counts once per key. Pass 1 ran on 376648d. The table has each sequence's last run as pass 2.

| | Sequence | Pass 1 | Pass 2 | On |
|---|---|---|---|---|
| 1 | The leader's group and 2 voters are destroyed, the rebuild is killed, and a purge runs during it. Then a cold start without another group plus 2. The operator has only `operate`, and 15 commands must refuse it | 6,169 (46, 0) | 4,287 (46, 2) | ebac7df |
| 2 | 10 groups. A zone dies, then a group plus 2 are destroyed: new files stay readable, old ones refuse and `status` says so. The zone returns | 12,358 (53, 0) | 10,350 (38, 0) | d979b0a |
| 3 | A zone, two zones and the leader are cut off. With 5 voters on each side, 45 servers must not recover and 46 must. The replaced voters then cold-start with an old group | 7,042 (127, 7) | 8,759 (120, 7) | d979b0a |
| 4 | A restore of an older backup, the return of the old voters, and a restore of a newer backup, with a purge and a revocation between the two | 7,978 (5, 0) | 13,324 (6, 0) | d979b0a |
| 5 | A server misses purges and deletions, and returns after a confirmed recovery. Another returns after a restore | 24,356 (10, 0) | 25,417 (9, 1) | 83c460d |
| 6 | All 10 catalogs are rolled back unnoticed, until 75 servers quarantine a file. A newer backup must bring it back | 3,842 (4, 0) | 3,909 (8, 0) | ebac7df |
| 7 | 44,000 shares per server. All 75 indexes are removed, old or damaged at once, after a purge | 25,222 (242, 2) | 30,144 (8, 0) | 83c460d |
| 8 | 15 groups. A group and another of its zone die during a move. Purges follow, and old disks return | 13,017 (0, 0) | 12,922 (0, 0) | ebac7df |
| 9 | Clients of dafce1d. A group plus 2 are destroyed among mixed releases, voters change after `fetch-lineage`, and disks from before the upgrade return | 27,951 (47, 1) | 18,362 (42, 0) | 83c460d |
| 10 | A recovery precedes the end of the upgrade, all fetched voters are replaced before `apply-config`, and the old voters cold-start | 9,923 (100, 8) | 8,450 (102, 7) | d979b0a |
| 11 | Two shares are wrong with valid fingerprints. The finding must outlast a restart and the loss of groups (three in pass 1, one in pass 2) | 43,716 (0, 0) | 30,090 (0, 0) | 83c460d |
| 12 | `sync` is killed in both directions with a group plus 2 lost, and races a withdrawal. Old disks and a recovery follow | 9,135 (22, 0) | 6,120 (10, 2) | ebac7df |
| 13 | A group plus 2 are rebuilt beside a closed-loop load, while servers are paused and killed and a zone is cut off | - | 4,829 (17, 0) | ebac7df |

Pass 1 has 190,709 operations and pass 2 has 176,963. The checker reported 130 of 130 falsified histories. The new throttle is only in ebac7df.

## Violations

1. **A purge exited with 3 while a server held a share of the key** (sequence 5, 4 of 4 deleted keys). A restore or a confirmed recovery discarded the dead log, so a server that
   had been down never learned of the deletion. It quarantined the share, or kept it until `release-lost-shares`, and the purge printed no count. After "Keep the dead log's statements
   across a restore", the sequence finds no share. A restore of a catalog from before the end of the upgrade still discards them, as the previous release's voters do.
2. **A purge named servers that were up as unconfirmed**, if one was silent and the timeout was at most 5 s. The same commit leaves time for a second round.
3. **`apply-config` printed no difference for the irreversible end of the upgrade.** "Show the end of an upgrade in apply-config" fixed that.

## Left as found

- A revoked client whose known voters are all down gets "none of the 75 servers answers" and exit code 4 from `status`, not 5.
- With two wrong shares among its helpers, the rebuild of a group took from 80 s to over 90 s under the load, with 10 s or more of no progress and no stall in `status`.
- After a restore, a purge's record does not mention the shares that were written after the backup. Only versioning.md does.

## Errors of the check itself

The scanner first missed multipart files. Sequence 7 did not restart the 15 servers that exit, as documented, on a damaged index block. Sequence 11 allowed a rebuild only 90 s.
One run of sequence 6 reported missing shares and a false margin, although every key was readable: the scanner let a quarantined copy hide the stored share beside it. The next run counted such pairs.
