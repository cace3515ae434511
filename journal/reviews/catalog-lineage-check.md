# Check of the catalog's lineage

A model that had not written [the design](../decisions/catalog-lineage.md) checked it by reading, before it was built. It looked for sequences of
recoveries, restores, cold starts, old disks and one lying server that break safety, and for ordinary faults that stall the catalog.
The core holds: a replaced catalog does not return unaided, and one server cannot name the voters. These were the findings.

## Safety

| | Sequence | Proposed rule |
|---|---|---|
| 1 | Seven fenced voters return. One claims to lead, so the other six skip the question to 46 servers, open their gates and elect. | Only a quorum of other voters with open gates exempts a voter. Five are too few: they can run behind a partition after a lossless recovery, and meet a survivor on an old disk. |
| 2 | A voter has its 46 answers and waits for a seventh voter. It is cut off, the catalog is recovered, and a rolled-back group completes its gate. | The answers belong to the attempt that opens the gate. |
| 3 | The two sets of 46 share 17 servers: a rolled-back group and two empty disks. | Only a stored chain counts. A newer configuration raises the threshold. |
| 4 | A lab's configuration has no anchor, and its directory is read-only. The one server that it asks withholds the newer one. | A second server must answer. |
| 5 | The key of an expired administrator signs a recovery. No anchor ends that. | The signer had not expired when the anchor was signed. |
| 6 | A restore file is used twice, or a catalog with a higher unsigned count predates a restore of the previous release. | A member stops if the lineage names another catalog, or is ahead of its restore file. |
| 7 | One server reports a huge index, term or map version, a leader, or another catalog. | Only verified chains set the count, and a hint never makes a process wait. |

## Stalls

| | Sequence | Proposed rule |
|---|---|---|
| 8 | One voter survives, and two must confirm. | One suffices in a lineage of one. |
| 9 | Three survivors grow to ten, and two of them die before they sign. A leader runs that nobody follows. | Sign in the joint membership, or let the administrator sign a running one. |
| 10 | An interrupted recovery leaves its link on servers that are down during the retry. They return, and the conflict stops the good catalog. | Reserve the count first, or ignore a link that no voter has followed. |
| 11 | The survivors die after the link is stored, and the other voters return with their databases. | A confirmed recovery may use an earlier lineage. |
| 12 | A dead zone, a group and 2 servers leave 43 of 75, and a voter restarts. | None. It looks like the minority side of a recovery, so the operator must confirm. |

Two limits go beyond the threat model, which must state them: a voter can lie about its log in a recovery, and only a new anchor, not a
revocation, ends the power of two former voters.
