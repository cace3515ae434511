# set-grants on an outdated CA directory undid a revocation

**Found by** the tester of the operator's tools (a model).

**Symptom.** A copy of `ca/` from before a lab's revocation withdrew one of its grants. The new certificate was valid, and the revoked lab fetched it.

**Cause.** The withdrawal revoked up to a serial from the clock, so the certificate claimed to know a later revocation than the forgotten one.

**Fix.** A withdrawal revokes up to the serial of the certificate that it replaces.

**Cost.** None.

**Test.** `TestOutdatedCopyCannotUndoARevocationBySettingGrants`
