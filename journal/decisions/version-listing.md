# Continuing a listing of versions after a delete

## Problem

Version IDs are random, so a marker that was deleted has no position, and the listing started its key again. A job that keeps the newest
versions counted them twice, and destroyed all.

## Options

| Option | Why not |
|---|---|
| Skip to the next key | A job that deletes everything would silently leave versions. |
| A tombstone with the sequence of each destroyed version | New replicated state, which a purge must erase and something must expire. |
| Remember recent markers in the gateway | The next page may go to another gateway. |
| Hide the position in the 16 bytes of the version ID | Gateways of the previous release compare the marker with the listed IDs, and would drop it. |
| The last listed entry's sequence | The current version has none, and deleting it makes the next entry current, which removes that one's too. |

**Chosen:** a page returns the sequence and ID of the first entry that it did not list. The ID recognizes that entry after a promotion. No stored state changes.
S3 clients get it as a suffix of `NextVersionIdMarker`. A bare ID of a deleted version is refused, because every guess is wrong for some job.

One case still omits an entry: another client deletes that first unlisted entry too, and its successor becomes current.
