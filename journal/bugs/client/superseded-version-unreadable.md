# status called files unreadable because of a superseded version

**Found by** the fleet tester (a model).

**Symptom.** After losses beyond a group plus 2, `status` said "some files are unreadable", while `list-unreadable` found none. It ended with the retention.

**Cause.** The margin covers every indexed segment, and the index does not say which are superseded.

**Fix.** If a segment is unreadable, `status` asks the leader for the segments whose death is scheduled, and measures again without them. The leader reads them from its task queue, together with the remaining counts of the same state. A mark in the index was rejected: it changes the stored format, and misses the versions from before the upgrade.

**Cost.** One new query, sent only while a segment is unreadable. If it fails, as with a leader of an earlier release, or the queue exceeds 131,072 tasks and parts, a real loss shows as an unknown margin, which is critical too. The simulation's check of the margin skips superseded segments in such a report, and finds them by another query.

**Test.** `TestSupersededVersionDoesNotCountAsUnreadable`, `TestLostSharesCountUntilTheirKeyIsDeleted`.
