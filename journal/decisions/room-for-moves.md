# The fullest server decides every move

## The problem

The planner had five notions of "fits": by the second fullest server, by the fullest, with and without unconfirmed shares, and "needs no space". Evacuation, splitting and balancing each used
another, and two known issues came from the gaps.

- A move went on although one server of its target was full, because the second fullest had room. Files stayed at 74 shares, and the drain did not end.
- A rebuild returned to a lost group that had come back with small, empty disks, because the catalog listed the shares there.

And placements moved only whole, to balance their count. Growth from 5 to 10 groups moved no data, and `admin rebalance` called that balanced.

## The rule

Segments **fit** on a group if its fullest server has room for the shares that the group lacks of them, beside those of its unfinished moves. Only a survey shows that a group has kept its shares.

| Decision | Use of the rule |
|---|---|
| Evacuate a lost or draining group | To a group on which the placement fits, or else to the one with the most room |
| The rest of a move has not fitted for the grace period | The rest goes where it fits. If it fits nowhere, the target is filled first. Moved segments stay |
| A group has no placement, or two fewer than another | It gets its part of the zone's bytes, as far as that fits; in the second case [only whole placements](../bugs/catalog/splits-cause-each-other.md) |
| Segments lack shares, and the fullest server has had no room for the grace period | The group gives an eighth of its data to one with twice that room |

One exception keeps durability ahead of tidiness: if no group has room on all servers, a rebuild uses one with a single full server. That restores the rank.
Writes still go by the second fullest server, because the write rule needs 14.

## Moving a part of a placement

| Option | Why not |
|---|---|
| Start a whole move, and return the rest once enough has moved | Segments commit in batches. A small placement moves in one, and would then move back, for ever |
| A quota in `MoveSegments` | The jobs in flight beyond it are rebuilt and thrown away |
| Balance by bytes at all times | Writes never fill placements equally, so every small cluster would keep moving data across zones |
| **Split in the catalog first** | Chosen. The oldest segments switch to a placement with the same groups, which copies nothing, until the rest has the right size. Then the rest moves whole |

The first phase runs in the state machine, 256 segments per entry, so it is exact and survives elections. It needs catalog format 5.

## Results

From the planner's model, with equal placements (`go test ./internal/catalog/service/moveplan -run AddedGroupsTake -v`). The least that can move is the added groups' part.

| Groups | Moved, relative to that part | At 790e806 |
|---|---|---|
| 5 to 6, 10, 15 or 40 | 1.00 | 0 |
| 10 to 11 or 15 | 0.75 | Whole placements, as now |
| 10 to 20; 20 to 40 | 1.00 | The same |
| 40 to 41 or 45 | 0.98 | The same |

On whole servers, `TestAddedGroupsTakeHalfOfTheOnlyPlacement` leaves every server of 10 groups with 20 of 40 shares.

## Whole files fill groups unevenly

At [full size](time-breakdown.md), 200 files left 4.6 to 12 GB on the groups. That is chance, and no bias: a file goes whole to the first placement of its key. `TestFilesFillGroupsAsEvenlyAsARandomChoice`
places files of 50 MB to 2 GB on 40 groups with the production ranking, for 20 seeds. The groups' standard deviation is 0.99 to 1.03 times that of a random choice.

| Files | 200 | 2,000 | 20,000 | 2 million, extrapolated |
|---|---|---|---|---|
| The fullest group over the mean | 1.46 | 1.16 | 1.05 | 1.005 |

A write already avoids a group that is nearly full. Choosing the emptier of two placements would even out a small cluster too, but a reader could no longer dial a key's placement before the lookup. It was not built.

## Limits

- Balance is by bytes, not by the size of the disks. A group with larger disks fills later.
- A segment is never split, so `admin drain` still refuses unless each placement fits on some group.
- Split placements never merge. A group with 16 placements moves only whole ones.
- A server that other programs have filled far beyond its reserve starts no move, because none would free enough.
