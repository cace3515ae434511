# update-ca returned a grant that an earlier release had withdrawn

**Found by** the tester of the operator's tools (a model).

**Symptom.** dea6961 withdrew a grant. After the upgrade, an older copy of `ca/` renewed the lab and withdrew another. After `update-ca` and `apply-config`, the lab had the first grant again.

**Cause.** `update-ca` compared only the lists of withdrawals, which earlier releases do not write.

**Fix.** If the cluster has a revocation of a lab and lists no withdrawal for it, that counts as a withdrawal which the copy lacks.

**Cost.** If the copy has an unapplied withdrawal from such a lab, the lab is revoked even if the copy knew the revocation.

**Test.** `TestUpdateKeepsWithdrawalOfEarlierRelease`.
