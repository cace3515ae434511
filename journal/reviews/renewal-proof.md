# A second proof of share renewal

A model that did not design renewal derived this on paper, from the design study and [the formats](../decisions/new-formats.md#generations), in [today's notation](../../docs/secrecy.md). No person has checked it.
Only the rank calculations were run.

**The mathematics is right. The design's rules for storing and erasing are not: crashes alone can destroy a key.**

| Question | Result |
|---|---|
| Payload against 12 servers, or 6 servers and 6 links or trunks, in each generation | **Proved** under the [rules](#rules), with repairs and any lying participants |
| Key against rank below k in each generation; raising k | **Proved**. Not against trunks |
| The subcode check | **Proved** for any number of liars, but only within one run |
| P1 | **Fails** as designed. **Proved** under the rules, which nobody else has checked |
| An intruder who keeps a TLS key | **Open**: renewal gives nothing against it yet |

## Terms

A **run** adds a word z of C(m) to each stripe of a **parent** generation, and yields a **child**. Rows have m = 12, and key blocks have m = k - 1 for the child's k. A **quorum** is a set of servers of one
placement that satisfies the write rule at that generation's k.

A server **counts in** generation g if the adversary controls it, or has a TLS key that peers accept for it, while g is dealt, while it stores g, or while honest servers would repair g to it.
A retired disk, snapshot or quarantined copy counts in each generation that it contains. A link counts as one end. `I(g)` is the set of these indexes.

So a server that is corrupt during a run counts in parent and child, also if the run is abandoned. Twelve such servers know z, and that run renews nothing. The next 12 may enter only after the parent's erasure.

## What fails

| | Sequence | Rule |
|---|---|---|
| 1 | **A retry destroys a key.** A run passes, and a crash lets only half of the holders store it. Nothing forbids a retry under that attempt ID, and the other half stores another z. All 75 report the child, with valid fingerprints, and erase the parent. Neither half has rank k. A lying coordinator can do the same, and no check before storing detects it | 8 |
| 2 | **A restore destroys a key.** Both generations satisfy the write rule. The catalog abandons the child. Half of the holders see the parent's quorum, and their erasure is delayed. A restored leader adopts the child. The other half see its quorum and erase the parent. Then the first half erase the child. | 10 to 12 |
| 3 | **Three liars replace verified shares.** A check of z alone carries wrong shares into the child. The liars omit one honest holder per group from each run, and plan its repair from rank k + 2, with a wrong result. After four renewals the right shares have rank 53. Today no number of liars replaces a verified share | 6 |
| 4 | **A move's source never erases.** It was down while its successor renewed. It cannot compare two generations, and may not erase its only one. | 15 |
| 5 | **Repair is refused.** A holder that missed two erasures refuses a third generation. If another server of its group is dead, it sees no quorum either | 13 |
| 6 | **Fingerprints do not protect secrecy.** A repair or check that mixes generations fails only after it has disclosed z, which joins their bounds. A renewal from two parents passes both its check and its fingerprints | 1, 13 |

## Rules

**Every participant of a run**

1. The run ID hashes the commitments and the whole plan: segments, ranges, parent, child, roles and the order of dealers. A holder must have exactly that parent, with valid fingerprints. Two voters must name the child as pending.
   Its k is the parent's or, for key blocks, the signed configuration's larger one. Participants derive m and the shift.
2. The members are a quorum for the child. Each is a holder and a verifier.

**Dealers**

3. A dealer draws afresh for each run and stripe, and sends each symbol only to the member of its index. Nobody stores, logs or publishes a word or mask, even after a failure. All clear them when the run ends.
4. For rows, N dealers deal words of C(12), and the extractor yields N - t words z, with t from `repair.DealerRule`. Each serves one stripe. Masks are sums of words of C(12) from more dealers than their threshold. Pads of lanes are neither.
5. For key blocks, k ordered dealers have indexes of rank k. Each deals a uniform word of C(k-1) that is zero at the later dealers, and z is the sum. Masks are dealt likewise.

**Holders**

6. A holder runs two checks with separate masks: `<w, z> + mask` against C(m), and today's check of the parent against its C(k). The latter decides whether the child is verified.
7. It discloses its nonce only when every dealer's symbols and its parent ranges are in memory, and answers one challenge. It needs projections directly from **every** member. It then stores the sum of those same buffers, with new fingerprints.
8. With the child it stores a **run hash**: SHA-256 of the ranges and run IDs that produced the block or share. **Blocks with different run hashes are different generations**, in probes, plans, acknowledgements and reads.
9. It may drop an incomplete child at any time. It starts no run while it has two generations.

**Erasure**

10. Each switch, abandonment and adoption is a **decision** (n, x): keep generation x. The number n is the restore epoch and the log position. A holder takes a decision from two voters, only if n exceeds its own, and syncs it.
11. It **acknowledges** only its latest decision, and only if it has x complete, synced and verified. The answer has the length, and one run hash per decision.
12. It erases another generation only after it has itself received a quorum's equal acknowledgements of **its latest** decision. The test and the withdrawal of the block are atomic with respect to rules 10 and 11. It keeps its only generation.

**Repair, moves and readers**

13. A repair, check or comparison names a decision and its generation. Every member first applies rule 10, and refuses an older decision. A holder uses only that generation and its k. A target stores it even as a third.
14. The catalog starts no renewal during a move or an upload, with an open finding, or while a live source keeps a share. It switches when a quorum has stored one verified child. After a restore it adopts the generation of the greatest verified rank,
    and among equals the newest. Margins count only the decided generation.
15. A source erases a generation after it has compared that same one with its successor. Otherwise it needs rule 12's quorum and a successor with verified x, and may then erase its only one.
16. Readers decode, and `admin check` names shares, within one generation. If that is erased meanwhile, they fetch again.

## Secrecy

Assume today's assumptions, and that erased blocks, cleared memory and ended TLS sessions' keys are unrecoverable.

**Theorem.** If `rank(I(g)) <= m` for every generation g, and no job exposes more words of rows than its t, the view is independent of the secret.

Fix a view and two secrets. We translate the honest random draws so that the second secret gives the same view. That is a bijection, so the view is equally likely under both, even for an adaptive adversary.

C(m) and C(k) have the same restriction to `I(g)`. So each stripe has a word `d[g]` of C(k) that encodes the secrets' difference and is zero at `I(g)`. Add `d[g]` to every block of g.

- **The write.** Adding `d[0]` changes the secret and translates the random symbols.
- **A run from p to g.** z must change by `v = d[g] - d[p]`. Both encode the same difference, so v is in C(m). It is zero at the indexes J that the adversary has during the run, because J lies in `I(p)` and `I(g)`.
  - *Rows.* Take N - t unexposed dealers. Their columns of the extractor are invertible and act on each index separately. So changes of their words that are zero at J produce all N - t words v.
  - *Keys.* J has rank below k, so there is a last dealer h with an index outside J. The later dealers are in J, where v is zero. So h can add v to its word.
- **The checks.** An unexposed dealer subtracts `<w, v>` from its subcode mask, and one subtracts `<w, d[p]>` from its other mask. Both are zero at J, and no projection changes. This needs one challenge per mask.
- **A repair, move or scrub of g.** The pad changes by `-d[g]`, through the unexposed dealers or the last helper outside `I(g)`, and no blinded value changes. With [lanes](lanes-proof.md), keep the t exposed words; lemma 1 there changes the others
  only outside `I(g)`. Jobs share no draw and name one generation, so they may overlap a run in any order.
- **Liars.** Their view is unchanged, and so are their messages. Honest servers add, so every error and verdict is unchanged too. A dealer that is run twice gets the same translation both times. ∎

**Trunks.** Dealers of rows send only to members, which is the premise of today's bound on t. For keys, trunks and servers together can show enough of z to join two generations.

**Raising k.** `D(y) = y^16 * x^zone` is additive, is invertible at each index, and maps `a * G[i]` to `s(a) * G[i+1]`. After e = 54 - k steps the key's coefficient is in row 53, as `s^e(a)`; `s^16` is the identity, so the reader can undo it.
In the proof take `v = d[g] - D^e(d[p])`, which is in C(53) and zero at J. So the bounds are k - 1 for the parent and 53 for the child. The threshold rises only when the parent is erased. The missing zone must be repaired first.

## The child is right

Let an honest holder accept a run, and let H be its honest members. Their z and masks were fixed before the challenge, so today's soundness argument applies to C(m): except with probability `2^-126`, z agrees on H with a word of C(m).
That word encodes zero. No bound on the liars is needed, and by rule 7 all honest verifiers use the same H.

If the right parents in H have rank k, the second check shows that all parents in H are right. At k = 54 that allows 16 lying or wrong members. So honest blocks with one run hash are symbols of one word with the writer's secret.
Signatures and tags cover only the decoded bytes, and stay valid.

## P1

Count liars and rolled-back disks as lost, as today.

**Theorem.** Let (n, x) be the highest decision that a quorum has acknowledged. Every honest server of that quorum still has x.

It had x when it acknowledged, and its latest decision has been at least n since. To erase x it needs a quorum for a latest decision that names another generation. Quorums intersect, so its number exceeds n, which is a contradiction.
Before the first such quorum, nothing is erased. ∎

| Event | Effect |
|---|---|
| A crash or partition | It only withholds acknowledgements |
| A restore, or two catalogs | Their decisions erase nothing without a new quorum. By rule 13, holders that rebuilt a generation cannot erase it under an earlier decision |
| A move | The successor has x and a decision at least as high before the source erases, and replaces it in the quorum |
| A rolled-back disk | It has only an old generation, and is one lost server until its repair |

The threat model must state:

- A switch can lower 75 shares to 70 until repair. Three liars can make those 5 wrong; rule 6 stops them there.
- **A rollback past one renewal loses that disk's key blocks of all files.** Two groups of a placement that are restored from older snapshots destroy all its files.
- Two silent servers in one group stop renewal at k = 54.

## Rank calculations

They use the production generator and public projections, with 10 random adversaries per leakage case.

| Case | Result |
|---|---|
| Failure 1, from all 75 shares | The key is undetermined |
| 12 + 12 shares, and a check of one generation | No leak |
| The same, with one zone at the other generation | 12 dimensions leak |
| Key, rank 53 + 53, of which 0, 30 or 52 during the run | No leak |
| The same with 30, and 6 trunks | The key leaks in 8 trials |
| Raising 40 or 39, at rank k - 1 + 53 | No leak; rank 40 leaks |

## Open

- **TLS keys.** A kept key counts in every later generation, and as a liar. A successor that the old key signs does not end that. Until this is solved, claim protection only against disks of revoked servers.
- **Erasure of the medium.** SSDs and copy-on-write file systems keep overwritten generations.
- **Progress.** One lying dealer or member fails a run without being named.
- **Files repaired at threshold 6.** Their proof is not covered.
