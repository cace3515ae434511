# A server that missed a ledger update kept an ended finding for hours

**Found by** a developer (a model), by reading, during [another fix](finding-returns-after-admin-check.md).

**Symptom.** One server has a finding that the others have cleared. `status` stays critical for up to 5 hours, or until `admin check --reported`.
Reproduced in simulated time only.

**Cause.** Updates are sent once. A coordinator merged its group's ledgers every 5 hours, and rechecked only the findings that it lacked itself.

**Fix.** It merges every minute, and rechecks each finding on which the members disagree. The conditions that end a finding are unchanged.

**Cost.** Up to two requests per minute from each coordinator to each member. A whole group that misses another group's update still waits for its own next check.

**Test.** `TestFindingThatOneServerKeepsEndsWithTheNextMerge`.
