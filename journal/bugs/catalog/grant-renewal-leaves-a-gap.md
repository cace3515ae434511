# The renewal of a grant failed the recipient's running listing

**Found by** a tester (a model).

**Symptom.** After a write, `grant create` and the end of the earlier grant, the recipient's running `ls` or `sync` exited with 4, and `watch` reported a gap. Its access had no interruption.

**Cause.** A recipient's change log started at its oldest grant in force, and listings now read that log.

**Fix.** From format 6 on, a new grant inherits the starts of the grants that are in force at its creation, for each directory that they share. The leader names those, because the state machine cannot verify
their signers, and the state machine drops the ones that have ended since. Deriving the start from ended grants at each read was rejected: they have no time of their end, and are forgotten a day after their expiry.

**Cost.** `grant create` reads the recipient's grants in the bucket once more, and a renewal stores one more record. A read of the log loads one more record for each covering grant.

**What remains.** The gap still occurs for a grant that was created before `end-upgrade`, or after a restore before the revocations were collected, and beyond 64 inherited directories. A repetition of the command works.

**Tests.** `TestRenewalOfAGrantLeavesNoGap`, `TestGrantInheritsNoChangesFromOneThatDidNotShowThem`.
