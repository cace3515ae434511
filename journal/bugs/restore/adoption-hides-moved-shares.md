# A restore after a drain and a renewal never found the files

**Found by** [the review of renewal](../../reviews/renewal-code.md), before any release.

## Sequence

1. The catalog is backed up. Two groups of a placement are drained, and the shares are renewed.
2. The backup is restored. It names the old groups and the original generation.
3. The adoption runs before the locator. The placement's other three groups have a higher decision, so it asks for a new one.
4. No generation has rank k at the placement, so the leader kept the catalog's. That decision has the highest number, and names a generation that every server has erased.
5. Probes count a share only in the generation of the higher decision. So the locator found no holder in any group, and the placement kept less than rank k.

Nothing was erased, but no command could correct the catalog except another restore.

If the drained groups still had their original shares, the locator also added those to the renewed ones, and confirmed the wrong placement.

## Fix

The leader makes no decision unless some generation has rank k. A probe's answer says when it is for another generation than the request's, and the locator then
probes again for the one that an adoption would select.

`TestRestoreLocatesSharesThatMovedBeforeRenewal` in `test/renewal` has both cases. The earlier tests of a restore had 5 groups, and so no move.
