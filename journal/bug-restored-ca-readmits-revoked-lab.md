# A restored CA directory can admit a revoked lab again (open)

**Found by** the tester of the operator's fixes (a model).

**Symptom.** A copy of `ca/` from before a lab's revocation renews that lab and then withdraws one of its grants; the revoked files read again. Or, after `update-ca`, it accepts the lab's old signing request.

**Cause.** The renewal gives the record a serial above the forgotten revocation, and the withdrawal revokes up to that. The list of retired keys is only in `ca/`.

**Fix.** None yet. Both need the cluster to know which keys are revoked.

**Cost.** None.

**Test.** `TestKnownBugRenewalAndWithdrawalUndoAForgottenRevocation` and `TestKnownBugRestoredAuthorityForgetsRevokedKeys`, which are expected to fail
