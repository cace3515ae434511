# `watch` showed the keys of a time without a grant

**Found by** a tester (a model), before any release had the command.

**Symptom.** After a prefix grant had expired and a new one was created, `watch --after` with the old cursor printed keys that were written and deleted in between.

**Cause.** A recipient's log starts at its oldest grant. Only a revocation removes a grant from the recipient's table, so one that had ended in any other way still counted.

**Fix.** Only the grants in force count.

**Cost.** A renewal then left a gap, which is [fixed](grant-renewal-leaves-a-gap.md) from format 6 on.

**Test.** `TestWatchHidesKeysBetweenAnExpiredGrantAndANewOne`.
