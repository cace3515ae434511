# The loss of a group fails the puts that are at their commit

**Found by** a tester (a model), in the [fix](commit-ignores-lost-shares.md) that checks the write rule before the reply.

**Symptom.** A group falls silent under load. The puts between their servers' acknowledgement and the leader's reply wait for their timeout, and end with an unknown outcome. Their versions are current and readable,
without a margin. In a write-once bucket a repetition is refused too, until the group is back or rebuilt. Release 0.5.0 acknowledged these puts.

**Cause.** The leader proposes the commit before it can notice the loss. The commit then waits for new voters, and `Check.ConfirmResult` finds that the version violates the write rule. The version is visible, so it cannot be refused.

**Fix.** [One rule](../../decisions/write-rule-at-acknowledgement.md#a-loss-at-the-commit) for puts, copies and completions in every bucket: the write rewrites its own version at the dimension that remains (`finishWrite`).
It reads the version back, or without the read grant takes its input again. If that fails, it repeats the commit until the shares are back. The leader acknowledges a version that was destroyed meanwhile.
A first fix covered only puts with the read grant in plain buckets.

**Cost.** Such a write transfers its bytes twice, also a rename. It has two version IDs, as after `coset rewrite`, and returns the second. Before catalog format 6, a write-once or versioned bucket refuses the rewrite.

**What remains.** A completion, or a pipe above 8 MiB, without the read grant still ends with an unknown outcome. So does any write if a second loss meets its rewrite, or another client renames it first.

**Tests.** `TestEveryWriteAtItsCommitSurvivesTheLossOfAGroup`, `TestPutsAtTheirCommitSurviveTheLossOfAGroup`, `TestOnlyItsRunningWriteReplacesADegradedVersion`, `TestKnownBugGroupLossFailsAWriteOnlyStreamAtItsCommit`
