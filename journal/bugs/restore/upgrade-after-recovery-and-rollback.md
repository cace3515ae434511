# An upgrade after a recovery and a rollback left no catalog

**Found by** the restore tester (a model).

**Symptom.** Servers of the second release were upgraded, recovered, rolled back and upgraded again. Every voter then took its catalog for a replaced one.

**Cause.** The recovery stores a new catalog ID in the database and in the lineage. The second release rewrites the database's record without it.

**Fix.** While the configuration has no anchor, a recovered member without an ID takes the lineage's, if the recovery counts are equal and two voters are shared. A higher recovery count now also
replaces a member with the same ID, which a recovery by the second release keeps.

**Cost.** None.

**Tests.** `TestRecoveredCatalogServesAfterARollbackHasDroppedItsID` and `TestLaterRecoveryWithTheSameCatalogIDSupersedesAMember`.
