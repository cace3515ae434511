# A margin that is a lower bound

## Problem

Right after a wiped group started, `status` said 18 where the truth was 3. It also printed negative margins while reads worked. It took
the minimum of the groups' reports, and each report assumed that every live server of the other groups was complete. A report also stayed
in use after the disk that it described had been replaced, and an empty placement counted at k = 54.

## Options

| Option | Verdict |
|---|---|
| Compare each server's share count with its placements | Rejected. Dead and unregistered shares fill the count. |
| Subtract the servers that are down from each group's margin | Rejected. It counts a loss twice, and is negative in every group rebuild. |
| Probe every segment | Exact, but 250 million segments take hours. |
| Bound each group by its survey, combine the groups by rank, and probe the rest (chosen) | Exact for a small cluster, and a bound for a large one |

A survey names the generation of each member that it covers: the boot ID plus the count of dropped shares. So the report needs no
freshness rule. A segment that dies between the listing and the probe has no holder, which would be a negative margin again, so
the catalog is asked once more about any page that lacks a share. A negative value needs proof; otherwise the margin is unknown.

## Estimates

A rebuild of 21 s was estimated at 2 and 4 hours, from a moving average that began at the first small jobs. The coordinator now gives an
estimate only from a window whose halves agree within a factor of 1.5. In a rebuild limited to 12 MB/s that ended at 34 s, there was none
until 14 s, and each of the 12 later ones predicted an end between 33 and 35 s.
