# An outdated CA directory returned a withdrawn grant

**Found by** a tester of the library and the command line (a model).

**Symptom.** A copy of `ca/` from before a withdrawal renewed the lab and withdrew another grant. `apply-config` failed, but had published a certificate with the first grant.

**Cause.** A revocation is one serial for each subject, so a later one hides that an earlier one was unknown. The publication also preceded every check of the configuration.

**Fix.** The configuration lists each withdrawal. A CA directory that lacks one can neither publish nor apply, and `update-ca` revokes a lab from which both sides have withdrawn.

**Cost.** 9 bytes of configuration for each withdrawal.

**Test.** `TestRestoredAuthorityKeepsAWithdrawal`
