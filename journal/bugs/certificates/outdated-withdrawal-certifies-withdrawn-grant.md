# An outdated CA's own withdrawal certifies a withdrawn grant

**Found by** a developer (a model), as a remainder of [an earlier fix](outdated-ca-returns-withdrawn-grant.md).

**Symptom.** A copy of `ca/` from before a withdrawal renews the lab and withdraws another grant. The certificate in `clients/` has the first grant. It cannot be published, but
servers accept it if it is delivered by hand, until `update-ca` and `apply-config` revoke the lab.

**Cause.** The copy revokes its own renewal, so the certificate's `min-valid-serial` exceeds the cluster's revocation, as if the copy had known that.

**Fix.** A client's certificate lists the withdrawals that its issuer knew, and counts as revoked if the configuration has another. The list
holds the newest 64, about 1 KB, and says nothing of older ones, so a copy would need 64 withdrawals of its own to hide one. A certificate without the claim, from
release 0.4.0 or earlier, keeps the old rule, as do servers of those releases. The state machine does not use the claim.

**Rejected.** Servers could refuse a `min-valid-serial` above their revocation, but every ordinary withdrawal publishes such a certificate before its configuration.
A count or a hash of the withdrawals fails likewise: a valid certificate may know more of them than the server.

**Test.** `TestOutdatedWithdrawalCertifiesNoWithdrawnGrant`, `TestCertificateMustListEveryRecentWithdrawal`
