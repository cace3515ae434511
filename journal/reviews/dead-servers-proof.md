# A second check of the takeover by a spare

A model that did not write [the design](../decisions/dead-servers.md) checked its first version on paper, against the code and [the proof of lanes](lanes-proof.md), and then built the corrected one.
No person has checked either, and the corrections have had no independent check.

| Question | First version | Now |
|---|---|---|
| No machine with two indexes, against 12 liars and a lying catalog | Holds, under its assumption R | Holds, with a shorter proof |
| The trunk guarantee over years of failures | Holds | Holds |
| Repair with lanes | Holds | Holds |
| The returning predecessor | **Weakens P1** | Corrected |
| The loss of a registry's group | **Ends all takeovers** | Corrected |
| A rotation of the CA | **Voids claims and takeovers** | Corrected |
| Restores and recoveries | Not treated; **a successor could be a voter** | Corrected |

## What holds

- **Members alone are not enough.** Two sets of 13 signers share 11, so 11 liars and a lying spare get 13 indexes for 12 machines. A group that was wiped has forgotten too, and that is an ordinary failure. Some record outside the group is necessary.
- **The counts.** Two quorums of 66 share 57 of 75 servers, and two of 132 share 114 of 150, so 57 indexes. A set below rank 54 has at most 56. Thirteen lying signers and their spare have rank 14, all that their zone has.
  Twelve signers would give that spare one more rank.
- **Trunks.** A trunk's view depends only on the groups of a job's roles. A spare is in its group, so the lemmas on trunks never see a takeover, and nothing accumulates. That needs the spare behind the group's own switch, which no certificate shows.
  Substitutes fail as the design says: rule 4 of lanes excludes them.
- **Lanes.** Rule 3 counts words per server ID. A machine has one ID, so it handles one word. Two machines with one ID can run a role twice, which "Lying coordinators" covers. A spare without a takeover must be no server to any handler, and
  its name must be no valid role. Both are now checked where peers are identified and dialed.
- **A lying catalog** signs nothing. It can point an ID at a spare, whose handshake then fails without the takeover of that slot.

## What failed

| | Sequence | Correction |
|---|---|---|
| 1 | Two servers of a group are off for 16 minutes, and return with their disks. The design superseded both for good, and repair ignored their shares. Until a rebuild of days ends, the group has rank 13, and the loss of a zone plus 2 makes files unreadable. So a restart cost P1 its margin. Reads from predecessors would have been a second read path | A takeover grants the index and revokes nothing. The catalog selects the holder, and a primary that returns gets its slot back |
| 2 | In a registry of 75, a group dies for good. Sixty registrars are no quorum, and only a quorum can sign the release that changes the registry | The registry follows the configuration, and every server keeps all claims. Releases and epochs are gone |
| 3 | Claims and takeovers are verified by certificates. After `rotate-ca finish`, no claim verifies, so registrars drop it and the spare can claim again; and every successor loses its identity | The configuration has the spare's key, which verifies the claim. A spare renews its signatures during a rotation |
| 4 | The design kept successors from being arbiters, but not voters. A predecessor behind a partition and its successor could both be members for one ID, and a recovery would count the successor as a voter without a disk | A spare answers no consensus call and no census, and signs no lineage |
| 5 | A restore returns the map to an earlier holder, while peers keep the later takeover for ever. The catalog then registers a disk that nobody may use | The map alone names the holder. The other machine reports, and gets the slot by the usual rules |
| 6 | A registrar with an old configuration cannot verify a new spare's claim, but its answer counted | An answer counts only if it contains the claim |
| 7 | A successor signs with its own takeover attached, so the n-th takeover of a group has up to 2^n times the size of the first | Only primaries sign. Two deaths leave exactly 13 |
| 8 | Every start of a registrar needs a round: 22,000 handshakes when 150 start. It buys little, because R counts an unsynchronized registrar as unreliable anyway | One exchange per grace period with the next registrar |
| 9 | A spare claims a slot that its group only excludes as slow. No member signs, and the spare is bound for ever | It first asks the signers and the registry, and claims only if both are ready |
| 10 | A coordinator that has not heard of the takeover reports the predecessor's disk, and the catalog accepts its acknowledgements again | Reports name the machine, and the state machine ignores any but the holder |

## Open

- No server can check that enough registrars remember a claim. An adversary that keeps them from exchanging for years, while their disks die, defeats both versions.
- A dead primary's key stays valid until `revoke` or `replace-server`, as it did before there were spares.
- The CA can certify one machine twice. `apply-config` refuses that only for the address of a spare whose takeover the catalog knows.
