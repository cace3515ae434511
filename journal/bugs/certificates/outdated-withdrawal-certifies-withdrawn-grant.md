# An outdated CA's own withdrawal certifies a withdrawn grant

**Found by** a developer (a model), as a remainder of [an earlier fix](outdated-ca-returns-withdrawn-grant.md).

**Symptom.** A copy of `ca/` from before a withdrawal renews the lab and withdraws another grant. The certificate in `clients/` has the first grant. It cannot be published, but
servers accept it if it is delivered by hand, until `update-ca` and `apply-config` revoke the lab.

**Cause.** The copy revokes its own renewal, so the certificate's `min-valid-serial` exceeds the cluster's revocation, as if the copy had known that.

**Open.** Two designs were considered, and neither was built. Servers could refuse a `min-valid-serial` above their revocation, but every ordinary withdrawal publishes such a certificate before its configuration.
A claim that lists the known withdrawals would work, but changes the check of every connection, and no time was left to test that with mixed releases.

**Test.** `TestKnownBugOutdatedWithdrawalCertifiesAWithdrawnGrant`
