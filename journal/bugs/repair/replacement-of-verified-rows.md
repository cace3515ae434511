# A replacement could supersede renewed rows that had been verified meanwhile

**Found by** reading, after [a review](../../reviews/proof-check.md) had named two such races.

**Cause.** A job reads a share's mark before it writes the replacement. The store already checks the mark again under its lock, which ends both races for a stored share. It did not for the row file of a renewal,
so a second verified file could appear, and be preferred after a restart. That needs two lying holders.

**Fix.** `CommitRowFiles` discards a file whose generation is stored and verified. That costs nothing.

**Tests.** `TestVerifiedRowFileIsNeverReplaced`. `TestStagedReplacementDoesNotReplaceARebuiltShare` passed before.
