# A restored CA directory could admit a revoked lab again

**Found by** the tester of the operator's fixes (a model).

**Symptom.** A copy of `ca/` from before a lab's revocation renewed that lab and then withdrew one of its grants; the revoked files read again. Or, after `update-ca`, it accepted the lab's old signing request.

**Cause.** The renewal gave the record a serial above the forgotten revocation, and the withdrawal revoked up to that. The list of retired keys was only in `ca/`.

**Fix.** A revocation adds the fingerprints of all the subject's keys to the signed configuration. Every process refuses a certificate for such a key, `update-ca` merges the lists, and the CA refuses a request with one. Once the upgrade has ended, a configuration that drops one is refused. Revocations that an earlier release signed name no keys.

**Cost.** 9 bytes of configuration for each revoked key, and the subject's name once more. Earlier releases ignore the field.

**Test.** `TestRenewalAndWithdrawalKeepAForgottenRevocation`, `TestRestoredAuthorityRefusesRevokedKeys`
