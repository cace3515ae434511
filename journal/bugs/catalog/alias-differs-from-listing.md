# An alias answered with another ID than its listing

**Found by** the history tester (a model).

**How it showed.** HEAD of an alias returned the version ID, ETag and time of the undeleted version. `If-Match` with the listed ETag failed, and a delete of the returned ID destroyed the current version.

**Cause.** A lookup followed the alias and described only its target.

**Fix.** The reply also has the alias's own entry, which the library reports. It could not replace the target's, because earlier clients compare that ID with the head segment.

**Cost.** One optional field in a lookup's reply. An earlier client or gateway keeps the old answer.

**Test.** `TestLookupOfAnAliasEqualsItsListing`.
