# A paged listing of versions omitted one

**Found by** the history tester (a model).

**How it showed.** Between two pages, an unlisted version was undeleted, or became current because the listed ones were deleted. The listing then ended without it.

**Cause.** A position was a sequence in the key's history. Both changes move a version ahead of that sequence.

**Fix.** From catalog format 4 a key's times are in order, and a position also holds two of them. A promoted version keeps its time, so it is unlisted if that is not
later than the position's. An undeleted one is later than everything that the listing has seen, and has an alias behind the position; it is listed first.
Refusing the position was rejected, because deleting versions while paging is plain use.

**Cost.** Nothing stored changes, and a position keeps its size. A version that is undeleted during a listing comes out of order, and twice if it had been listed and undeleted
before. Until the upgrade is ended, positions are the old ones.

**Test.** `TestVersionListingOmitsNoVersionThatExistsThroughout`.
