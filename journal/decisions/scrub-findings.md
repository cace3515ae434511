# The scrub reports, and a client decides

## Problem

A model's review of the codeword check found two ways to lose a file while `status` said healthy.

- A check counted every server that claimed a verified share. Three servers outside the placement got another codeword verified in a spare
  group, whose 15 honest servers then satisfied the rule for overwriting verified shares.
- Three holders of one group can make a rebuild wrong, so that only a fourth, honest holder differs. The scrub then overwrote that share, on
  which the file depended.

The scrub also kept its findings and cursor in one coordinator's memory, excluded a server after two failures and still called the pass
complete, followed the end of a growing index, and reported whole batches.

## Who counts in a check

| Option | Verdict |
|---|---|
| The holders must lie within one placement of the map | No catalog request, but a placement that shares four groups with the real one passes |
| Count a group only if most of it claims verified shares | Liars can first copy right shares to the honest members of their own group |
| The verifier asks two voters for the segment's placement | Chosen. A target caches the answer for the batch, and waits for it while the pads are dealt |

The former source of an unverified move is in no placement, yet may hold the only right shares. Ignoring it would lose a file to one liar at
rank k, which `TestSourceOutlastsUnverifiedMove` covers. So it still counts for replacing one unverified share by another, if that check tolerates
6 liars. It verifies nothing, so such shares now keep their marks for a scrub interval.

## Three holders

Not replacing the fourth share is enough while the liars' zone stays. The first design missed its drain: the successor of the fourth server
gets a wrong, verified share, and the source erases the right one. `TestThreeCoordinatedHoldersLoseNoFile` failed that way.

| Option | Verdict |
|---|---|
| Do not commit the move | The state is the same as with one liar, who could then block any drain |
| Copy the contradicting share to its successor | An honest server would store a liar's share as verified |
| The source compares a hash with its successor | Reads every moved share twice more, and a lying successor blocks the erasure |
| A server that a finding names keeps its moved shares, and a failed read looks for them | Chosen. It costs nothing without a finding |

Such a file needs `rewrite`, because repair takes no helper from outside the placement.

A read erases a zone and 3 more shares. Decoding all 171,000 choices would take about 25 s by estimate. Testing each against the 6 symbols of the
syndrome leaves at most 455 per zone in this attack, and the recovery of a row took 0.14 s. The simulation then found that without local parities every triple
can explain it: one diagnosis decoded 40,000 candidates. They are now limited, and a diagnosis, which needs a rank above k, skips them.

## Where findings live

The catalog would be the simplest store, but voters of two releases compare a hash of their state, so a new record would have to wait for the end
of an upgrade. Each server keeps a file instead. Findings go to all groups of the placement; only a group's own servers clear them there, and
a suspect clears its own only after its own check, because the liars are in its group.

The margin with a finding is 0. Subtracting the suspects gives 17 after the wrong rebuild, where the truth is 0, and the servers cannot tell
that case from one wrong share.

The first version took findings only from the groups' reports. The simulation showed that a new leader, which has none for a few seconds, then
reported the old margin. `status` now also asks every server.

## The audit's forgeries

The linear analysis needs well-formed jobs, so the tests of the rules compare spans of raw symbols instead. 18 mutants that each remove a rule
leak in them. For independent helpers, distinct indexes and the lengths, no leaking request was found.

A mutant that lowers the threshold above 20 dealers first survived the job with 24 dealers: the seeded plan had not made the 12 liars dealers.
That job now assigns them.

## Not done

The package grew from 915 lines to about 1,400. The scheduler now admits and cancels its jobs, and batches are retried in one place, but the ledger is new,
and the scrub still has a loop of its own. [A model's check](../reviews/proof-check.md#second-check-placements-findings-and-moves) of the changed proof led to a further rule: a source keeps its share of any segment with a finding.
Liars could suppress that finding, so [a comparison](moved-shares.md) has replaced both rules.
