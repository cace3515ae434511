# The loss of a group fails the puts that are at their commit

**Found by** a tester (a model), in the [fix](commit-ignores-lost-shares.md) that checks the write rule before the reply.

**Symptom.** A group falls silent under load. The puts between their servers' acknowledgement and the leader's reply wait for their timeout, and end with an unknown outcome. Their versions are current and readable,
without a margin. In a write-once bucket a repetition is refused too, until the group is back or rebuilt. Release 0.5.0 acknowledged these puts.

**Cause.** The leader proposes the commit before it can notice the loss. The commit then waits for new voters, and `Check.ConfirmResult` finds that the version violates the write rule. The version is visible, so it cannot be refused.

**Fix.** In a bucket that is neither versioned nor write-once, a client with the read grant takes the committed version from two voters, and rewrites it at the dimension that remains.
If another write has replaced or deleted it meanwhile, the put has succeeded. So has one that another client renamed in that moment, which keeps the reduced margin of any file from before the loss.
The put then has two version IDs, as after `coset rewrite`, and returns the second.

**What remains.** In the other buckets, without the read grant, and for copies and completions, the outcome is still unknown at the timeout. These options were weighed for them:

| Option | Why not |
|---|---|
| Acknowledge what satisfied the rule at its proposal | That is the old bug, which is worse: a file that is acknowledged seconds after the loss does not survive the next one. |
| Rewrite there too | Write-once and versioned buckets need the admin grant for it. |
| Let a writer replace its own degraded version in a write-once bucket | The catalog cannot compare contents, and does not record whether it has replied. So a stolen key could replace acknowledged files. |
| Probe, or confirm the voters, before each proposal | It costs every put a round trip, and the loss can still follow it. |
| Fail at once | A group that only restarts would fail puts that now succeed. |

A fix needs a version whose ID survives the replacement of its segments, with a proof of equal contents.

**Tests.** `TestPutsAtTheirCommitSurviveTheLossOfAGroup`, and for what remains `TestKnownBugGroupLossFailsAPutAtItsCommit`
