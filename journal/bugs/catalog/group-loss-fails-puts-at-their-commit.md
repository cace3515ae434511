# The loss of a group fails the puts that are at their commit (open)

**Found by** a tester (a model), in the [fix](commit-ignores-lost-shares.md) that checks the write rule before the reply.

**Symptom.** A group falls silent under load. The puts between their servers' acknowledgement and the leader's reply wait for their timeout, and end with an unknown outcome. Their versions are current and readable,
without a margin. In a write-once bucket a repetition is refused too, until the group is back or rebuilt. Release 0.5.0 acknowledged these puts.

**Cause.** The leader proposes the commit before it can notice the loss. The commit then waits for new voters, and `Check.ConfirmResult` finds that the version violates the write rule. The version is visible, so it cannot be refused.

**Why it is open.** These options were weighed, and none was built:

| Option | Why not |
|---|---|
| Acknowledge what satisfied the rule at its proposal | That is the old bug, which is worse: a file that is acknowledged seconds after the loss does not survive the next one. |
| The client rewrites the version, if it is still current | One successful put would have two version IDs, so a reader's `If-Match` could fail without another write. Write-once and versioned buckets need the admin grant for it. |
| Let a writer replace its own degraded version in a write-once bucket | The catalog cannot compare contents, and does not record whether it has replied. So a stolen key could replace acknowledged files. |
| Probe, or confirm the voters, before each proposal | It costs every put a round trip, and the loss can still follow it. |
| Fail at once | A group that only restarts would fail puts that now succeed. |

A fix needs a version whose ID survives the replacement of its segments, with a proof of equal contents.

**Test.** `TestKnownBugGroupLossFailsAPutAtItsCommit`
