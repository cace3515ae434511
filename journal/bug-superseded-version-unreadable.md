# status calls files unreadable because of a superseded version (open)

**Found by** the fleet tester (a model).

**Symptom.** After losses beyond a group plus 2, `status` says "some files are unreadable", while `list-unreadable` finds none. It ends with the retention.

**Cause.** The margin covers every indexed segment, and the index does not say which are superseded.

**Fix.** None yet. Reporting the margin as unknown would hide real losses. A fix needs the catalog to mark superseded segments in its index and totals.

**Cost.** None.

**Test.** `TestKnownBugSupersededVersionCountsAsUnreadable`, which is expected to fail
