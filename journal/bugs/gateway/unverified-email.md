# An unverified e-mail address selected another person's files

**Found by** a tester (a model).

**Symptom.** A token with `email_verified = false` passed `claims = { email = ... }`, and filled `${email}` in a prefix.

**Cause.** Only one of the three uses of a claim, `subject_claim`, checked the verification, and it accepted an absent one.

**Fix.** `removeUnverifiedClaims` deletes `email` and `phone_number` from the token unless the provider has set their verification to true, before any rule sees a claim.

**Cost and what remains.** A provider that omits `email_verified` can no longer be used with that claim. Other claims that a person can choose, such as `preferred_username`, have no verification to check.

**Tests.** `checkUnverifiedAddresses` in `TestGateway`.
