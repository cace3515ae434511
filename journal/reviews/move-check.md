# Check of the comparison of moved shares

A model that wrote none of it checked [the rule by which a source erases its share](../decisions/moved-shares.md), and the client's question to unlisted servers before a
degraded write (commits 6713520 and 6abf778). It derived the proof again, read the code against it, and ran in-process clusters with mock liars, in virtual time,
with 5 zones of 5 slots and k = 14.

**Verdict.** The comparison is sound and reveals nothing of the payload. But the right shares that it keeps did not always make the file readable, and
`admin check` could erase one without a comparison.

## The proof

| Step | Why it holds |
|---|---|
| Equal projections mean equal shares | The source coordinates, and has both nonces and projections directly. A dealer's error is fixed before the challenge, so it only fails the check |
| The successor's share stays | The source sees it verified before the comparison and again before the erasure, and the store refuses to replace it |
| Liars cost no more over many moves | A server's index is fixed, so each liar takes one index in all |
| No leak of the payload | Both members have one index and get one symbol of a fresh mask, of which 12 servers miss a dealer. The argument holds for any challenge. A member checks the dimension and length against its own share, and the ranges against the plan's hash |
| No leak of the key to servers | Only servers of that index get the key's mask. A trunk between the two groups sees it, as the threat model says |

## Flaws

| | Flaw | Evidence | Outcome |
|---|---|---|---|
| 1 | **Three liars made a file unreadable over four moves**, two in each of two zones. The intermediate groups keep wrong shares, and a read took only the last former holder of each index | A test. It failed only with a client that had not read the file before | A read tries combinations of groups: `TestThreeLiarsLoseNoFileOverFourMoves` |
| 2 | **`admin check` made a right source drop its share** while the successor's was right but unverified, and so replaceable | A test | It requires verified shares: `TestSourceKeepsRightSharesUntilSuccessorIsVerified` |
| 3 | The first fix of 2 took the marks from a later probe, so liars could replace the shares in between | Reading | The marks come with the authenticated bytes |
| 4 | One unanswered inspection ended a drain with "its disks can be wiped", while the group had the only right shares of its zone | A test | The drain waits for a silent server, and names one that is down |
| 5 | Each share that a deletion or a second move had removed stalled the source's comparisons for 7 s, or 2 hours for a full batch | 21 s for 3 segments | No retry: `TestComparisonDoesNotWaitForMissingShares` |
| 6 | A batch of 1,024 large shares could exceed the drain's timeout without progress | Reading | Batches of 64 MiB |
| 7 | Dealers of the previous release refuse a comparison too. After a restore, shares that await `release-lost-shares` block a drain | Reading | Documented |
| 8 | At 2^19 kept shares the collector's queue is full, so its sweep stops and the server blocks purges. That takes a dead successor or paused repair during a large drain | Reading; later a test | [Fixed](../decisions/moved-shares.md#retained-shares-beyond-the-queue): `TestRetainedSharesBeyondQueueCapacityBlockNoPurge` |
| 9 | Liars can make only some slots of a move wrong. With three former groups in a zone, no combination that a read tries need have all its right shares | Reading; later a test | [Fixed, with a stated limit](../decisions/moved-shares.md#partly-wrong-moves): `TestThreeLiarsLoseNoFileOverPartlyWrongMoves` |

These cases passed: two wrong moves with errors in the key block; and a dead successor, whose source kept its shares across a restart, erased that of a
deleted file, and erased the others after a second move. Until then the drain does not end, and so the group cannot be removed.

## Cost

The rebuild of a lost group has no source, and so no comparison. In a drain, and when a lost group returns, each source and successor reads its share once more.
One drain of a 16 MiB file and 3 small ones, counted as repair messages before and after the last placement moved:

| Phase | Bytes | Messages | Virtual time |
|---|---|---|---|
| Move | 77,992,790 | 7,110 | 1.6 s |
| Comparison and erasure | 28,672 | 374 | 0.8 s |

Virtual time omits the disk, which will decide the comparison's duration.

## Not checked

- The default code, real processes, mixed versions and shares of earlier releases.
- Secrecy by computation: the argument above is on paper, and the audit was not run.
- The ledger's rules and the question to unlisted servers, beyond reading them and running the author's test of the latter.
- The fixes, beyond reading them.
