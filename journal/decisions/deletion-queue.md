# One deletion queue, and what a purge confirms

## Problem

Four loops erased shares, and only one told repair. "No record in a closed epoch" erased like a recorded death, so a catalog that had lost records
erased live files. A purge asked only about the segments that the catalog still knew, and only the groups of their placement heard of their death.

## The queue

New shares, the dead log, sweeps, probes and the quarantine now only add IDs to one queue. One goroutine classifies what is due, and one function
applies the statements. The catalog tells a recorded death from an absence, and an absence quarantines.

Two cases look inferred and are not. A share that the dead log named as moved away, and whose segment then died elsewhere, has a record. The saved
cursor stays before that entry while the share is queued, which replaces the full sweep that a retained share forced after every restart.
`release-lost-shares` is an operator's record for its epochs.

A share that moves back was protected by the placement in a probe ([deletion-and-reports.md](deletion-and-reports.md)). Any server could
therefore keep a moved share for ever, by probing with a high placement. Now the share is hidden from probes while its last statement is in transit.
That costs a second classification per batch, and needs no lock during the erasure. The successor could also withhold its answer, so 14 verified shares
of its group now suffice too.

## Purge

| Option for a server outside the placement | Result, on paper |
|---|---|
| It erases an absent segment on the client's word | Not a record: after a restore, a lab could erase protected shares. |
| It asks two voters whether the ID was purged | Needs an index by ID, or sends the keys to every server, and costs 1,200 queries per page. |
| The catalog puts a purged segment into every group's dead log (chosen) | 40 entries instead of 5, and no new call. Each server gets a tombstone, so no second round is needed. |

For versions that died before the purge the catalog has no ID. So each server first passes a barrier: it reads its dead log to the end, finishes
the sweep after a gap, and classifies its queue. That is enough only if the dead log names every copy, so the catalog now also remembers the former
targets of a move. One case remains. After a gap in the dead log a dead share is only absent, so it is quarantined, and the record counts it.

## Retired disks

An exact count needs each segment's history of placements. A sequence per placement and disk gives a bound from one index entry per placement:
the disks that expose the oldest entry include those that expose any other. A move carries the sequence to the new placement. It is too high for a file that
is written to that placement during the move, once the older files are gone. Upload epochs, which a move does not change, were too coarse: 3 hours.

In 4 simulated years of weekly replacements, with moves, failed servers and destroyed disks, the bound equalled a model of the disks' contents in all 208 weeks.
