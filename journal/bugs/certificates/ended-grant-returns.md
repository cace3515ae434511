# A prefix grant came back when its signer regained the admin grant

**Found by** a tester of access (a model), before the release.

**Symptom.** A lab lost a bucket's admin grant, which ended its prefix grants. When it got that grant again, they worked again.

**Cause.** Each request checked only the signer's newest certificate.

**Fix.** When the catalog stores a signer's certificate that may no longer administer a bucket, it revokes that signer's grants there.
As after a bucket's deletion, no client sends these revocations to the servers, which copied them hourly, so a restore could lose them (found by reading). From catalog format 6 on the map announces them,
and the servers copy them within about 2 s. The change is acknowledged before that, so a loss of the catalog in those seconds still loses them.

**Tests.** `TestGrantEndsWithItsSignerRecipientOrBucket` and `TestGrantThatEndedWithItsBucketStaysRevokedAfterARestore`.
