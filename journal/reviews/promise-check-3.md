# Fourteenth promise check: grouped writes, kept shares, the gateway and full disks

This is a check by a model that did not write the code, apart from the fixes below. Its recorder, checker and disk scanner are new, and are not in
the repository. The last commit checked is ec59eb7. No recorded history broke P1, P2 or P4. It found [three needless refusals](#violations), and [one remains](#left-as-found).

## Promises

| Source | Promise | Sequences |
|---|---|---|
| P1, P2, P4 | An acknowledged write survives a group plus 2 and restarts. A read returns the latest version or refuses | All |
| library.md, s3.md | An error has no effect unless it says that the outcome is unknown. Conditions are atomic, and no short body ends cleanly | All |
| catalog.md | A page is current, complete, and truncated only at its limit | All |
| library.md | A stalled caller stops no other transfer | 2 |
| consensus.md, monitoring.md | A cut-off leader states no health, and a replaced catalog never serves again | 4, 5, 14 |
| versioning.md | A purge names every server that still holds a share | 4 to 7, 9 to 11, 13 to 15 |
| operations.md | A drain can be repeated, and after it the disks can be wiped | 6, 10, 14, 15 |
| disks.md | A full disk serves reads and deletes, and takes shares again by itself | 9, 10, 13 |
| upgrading.md | An unconverted server refuses to start, and converted data opens | 11 |
| repair.md | No relay or arbiter stops repair | 8, 12 |

Not checked: secrecy (P3, P5), lying servers, the loss of unsynced writes, slow links, listings with a delimiter, restores, and the throttle's latency targets.

## Method

Each sequence has a new cluster of 75 to 150 processes, on one shared 32-core machine with a load average of up to 250. The full disks are 160 MiB of tmpfs each.
Five library clients and two gateways get, list, put, put with a condition and delete on shared keys. One client also sends bursts of 32 concurrent puts, and a quarter of those
have a short deadline. Each sequence ends by pausing repair, killing a group plus 2, and reading every key. Porcupine checks each key's history, including its listings.
The scanner requires 75 share indexes of 150 constant files after `wait-healthy` and a drain. After a purge it searches for the records, and for 24 bytes of each share.
The checker rejected 40 of 40 falsified histories, of 8 kinds.

The counts are operations, with the refused and the unknown ones in parentheses. The first run was on 451f395; sequences 13 to 15 also had fixes 1 and 2. All ran on f6b7544 too.

| | Sequence | First run | On ec59eb7 |
|---|---|---|---|
| 1 | Bursts of grouped writes with repair paused, while servers and groups freeze and die. Then a cold start with a group plus 2 wiped | 12,807 | 12,830 (467, 64) |
| 2 | 28 large transfers, some stalled or cancelled, in a 16 MiB client and a 64 MiB gateway. A group plus 2 freeze and die, and gateways are killed and paused | 7,323 | 7,184 (244, 11) |
| 3 | Short pages of keys and versions, while up to 5 voters are paused or killed 24 times | 10,252 | 12,230 (103, 6) |
| 4 | The leader is cut off with a second voter, or resumes with 3 followers behind a partition. Status commands must refuse there | 5,463 | 5,680 (188, 27) |
| 5 | Three recoveries without paused voters, which then resume. Idle clients and a paused gateway have missed them | 6,264 | 6,137 (143, 38) |
| 6 | A drain with a dead successor is cancelled and reversed, with three purges and restarts on both sides | 11,092 | 10,361 (177, 32) |
| 7 | A group returns after its move as its successors are wiped, and again with older disks | 6,005 | 6,380 (172, 25) |
| 8 | Key relays are paused, killed and cut off during a rebuild on 10 groups | 2,623 | 3,330 (80, 9) |
| 9 | A group plus 2, and then all disks, are full. Purges and cold starts follow | 10,734 | 8,134 (469, 16) |
| 10 | The target and then the source of a drain are full, and another group plus 2 die | 2,246 | 11,146 (175, 27) |
| 11 | The first release is killed under load. A group plus 2 are converted late, and a snapshot returns after a purge | 1,602 | 1,484 (9, 3) |
| 12 | During a throttled rebuild, every helper, and so every arbiter among them, is paused or killed | 3,745 | 3,502 (80, 16) |
| 13 | Clients fill disks that have a Pebble index. Deletes must make them writable, and another program takes the space for moments | 19,320 | 8,767 (545, 12) |
| 14 | A confirmed recovery and `release-lost-shares` during two drains with dead successors | 22,626 | 5,156 (105, 24) |
| 15 | Six drains are reversed while the leader and the source, the target or both are cut off, each with a purge | 16,545 | 15,092 (307, 65) |

## Violations

| | Fault | Regression test |
|---|---|---|
| 1 | A compaction without space marked its log as damaged, so a full server confirmed no purge although it had erased every byte (sequence 9) | `TestCompactionWithoutSpaceDoesNotFailCheckErased` |
| 2 | A repeated `admin drain` was refused once the receivers were full or lacked 2 servers, although the drain went on (10) | `TestDrainIsRepeatableWithoutAReceiver` |
| 3 | A successor that had been down got unverified shares, whose check waits 39 minutes. `admin drain` timed out on a healthy cluster (14). It now requests that check | `TestDrainEndsAfterANewServerReturns` |

## Left as found

- A purge can still exit with 4 while a disk has no free byte. If another program takes the space between a write's reservation and the write, that log needs a rewrite, and its server
  confirms no purge until it has room. In one run of sequence 9 that held for 3 of 75 servers, and the scanner found no share of the key. On f6b7544 a purge
  exited with 4 in sequences 9 and 10; those logs were deleted unread, so the same cause is only assumed.
- After a start on a disk without a free byte, Pebble logs a corrupt table of the share index (13). No share was lost.
- Puts with a timeout of 8 s were refused once after the loss of a group plus 2 (3). library.md states a wait of about 5 s.
