# Review of the code of renewal

A model that did not write [the code](../../internal/renewal/README.md) compared it with [the 16 rules](renewal-proof.md#rules), mostly by reading. No person has.

**The run and the rule of erasure follow the proof.** No sequence was found that erases a committed generation without a quorum for another, or that stores or decodes a mixture.
All defects were where renewal meets older mechanisms.

## Fixed

The tests of 1 to 5 are in `test/renewal/regression_test.go`, and each failed before its fix. That of 6 tests only the refusal.

| | Sequence | Effect | Fix |
|---|---|---|---|
| 1 | Backup, drain of two groups, renewal, restore | [The catalog never found the shares](../bugs/restore/adoption-hides-moved-shares.md) | No decision without rank k. The locator counts one generation |
| 2 | An extent's growth commits after its child is stored, and a restore loses that commit | The adoption erased rows that a lock's log or a newer backup may name | A holder keeps them until `release-lost-shares` |
| 3 | An administrator's client of 0.4.0 decodes the child during a switch, and reports the servers that still serve the parent | They quarantined rows that the child shares | A report of the original generation drops nothing on a server with two |
| 4 | A server stays up in its group, and no request of a round reaches it | Its shares were stale, and the margin too high, until the survey of 12 to 24 hours. At k = 40 that can be a zone | Each group surveys a placement at the end of its round |
| 5 | Rows are renewed | The old share's file was removed with its key block intact | The block is overwritten first |
| 6 | The command runs above 2 million shares per server, as with 2 PB in parts of 0.4.0 | All key tables fill. A server then accepts no decision, so repair of those segments fails, and it is no target of a move | The catalog refuses a round and a batch above 1 million |

## What keeps generations apart

| Operation | Mechanism |
|---|---|
| Run | The job hashes each parent's decision. A member needs exactly that generation, and the same chain of run IDs for rows |
| Repair, check | The job hashes each item's decision. A member compares it with its own before the job, and again after its read |
| Store | Records, labels and stagings carry the row hash. No range extends, replaces or joins one of another |
| Read | The server selects, reads, and then checks that no promotion overlapped. The client groups by label |
| Client of 0.4.0 | Only tags and signatures. A mixture fails them, so the read recovers or refuses |

A mixture would also fail the codeword check, but only after disclosing z. So secrecy rests on the labels alone.

## Secrecy

Dealing, masks and the single challenge match rules 3 to 7. `go test ./test/audit -run TestRenewalAgainstTwelve -full` ran for the first time, before these fixes, which change no message of a run:

| Adversary | Leaked dimensions | Without renewal |
|---|---|---|
| 12 other servers in each of 3 generations | 0 of the payload | 24 |
| 12 servers in each of 6 generations, one of them during each run | 0 of the key | 1 |

**The origin check** holds as [argued](../decisions/origin-check.md). A server answers only for sessions that it has dialed to the asker, and all methods of renewal are in the checked range.
The exemption for 0.4.0 ends with the upgrade, which renewal needs. It is weaker than changing keys against an active attacker on the path. A kept key can still start and abandon batches, since catalog requests are unchecked.

## A cluster that never renews

Reads, probes and repair add lookups in an empty table, and write nothing. There are two exceptions.

- After a restore, one group per placement lists the generations of all segments once, and a move's source asks two voters before it erases.
- A share whose key symbols are all zero counts as lacking its key, and that raises the store's format. Only a faulty writer can cause it.

## Snapshots

A disk from before a renewal is one lost server, and repair rebuilds it. P1 promises a group plus 2, so it holds, and P2 holds because stale shares are never decoded with current ones.
What renewal removes was never promised: rolling back more disks used to cost only the files written since, and now costs all. The manual says so.

## Open

- Old rows are removed and not overwritten. The free blocks of an unencrypted disk count in every generation that it has held, while `retired-disks` counts only the last.
- A server can ask for decisions on any segment once a round or a restore has happened. Above 4 million shares per server, a liar can fill the key tables that way.
- If a placement's round stalls, case 4 still waits for the routine survey.
- Rule 14's wait for open findings is not built. The check of the parents stalls such a batch instead.
- A spare's takeover, copies and a real client of 0.4.0 were only read here. [Tests](../decisions/renewal.md#the-schedule-stays-off) followed.
