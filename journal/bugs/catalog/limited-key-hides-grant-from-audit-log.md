# A limited key could hide a grant from the audit log

**Found by** a review of the code (a model).

**Symptom.** A certificate of a limited key that listed its grants as the previous ones too was published without a record of those grants.

**Cause.** For a lab without a valid published certificate, the catalog took the previous grants from the new certificate's own claim.

**Fix.** From format 6 on, it ignores that claim if a limited key is the issuer.

**Cost.** The first published certificate of such a lab shows all its grants as added, and none as removed.

**What remains.** A certificate that is never published has no record. A limited key can still list any public key as revoked, which makes the root key refuse it.

**Test.** `TestAuditLogIgnoresThePreviousGrantsThatALimitedKeyClaims`.
