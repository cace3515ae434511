# A copy onto itself undid a change of tags

**Found by** a tester (a model).

**Symptom.** `coset tag set` and an overlapping CopyObject onto the same key both succeeded, the old tags were back, and `coset expire` deleted the file.

**Cause.** The copy read the tags at its start, and its condition named only the version. Moves, rewrites and appends also name the tags.

**Fix.** `Conditions.KeepsTags` gives such a copy the condition of an append, so it gets 409.

**Cost and what remains.** The fix applies once the upgrade has ended. A copy in parts gets its tags from its client, which read them earlier.

**Tests.** `checkCopyOntoSourceKeepsTagChanges` in `TestGateway`.
