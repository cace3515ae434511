# `update-ca` preferred a revoked certificate to the published one

**Found by** a tester of the library and the command line (a model).

**Symptom.** After an outdated copy had renewed a lab, the updated CA called that working lab revoked. `renew --all` skipped it, and the next rotation locked it out.

**Cause.** Only the serials were compared.

**Fix.** A valid certificate replaces a revoked record.

**Cost.** None.

**Test.** `TestRestoredAuthorityKeepsAWithdrawal`
