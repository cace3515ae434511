# An outdated CA directory returned a withdrawn grant during an upgrade

**Found by** the catalog tester (a model).

**Symptom.** The steps of [an earlier bug](outdated-ca-returns-withdrawn-grant.md) still returned the grant before the end of an upgrade, or if dea6961 had signed both withdrawals.

**Cause.** `publish-certificates` used the voters' check, which compares withdrawals only in format 4. `update-ca` visited only the withdrawals that the copy lists.

**Fix.** The command compares them in every format. An unapplied revocation of a subject without listed withdrawals counts as a withdrawal.

**Cost.** Such a subject is revoked again if the cluster has any revocation of it. Two withdrawals by an earlier release that revoke the same serial are not detected.

**Test.** `TestWithdrawalsOnBothSidesBeforeFormat4`
