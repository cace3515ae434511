# A prefix grant came back when its signer regained the admin grant

**Found by** a tester of access (a model), before the release.

**Symptom.** A lab lost a bucket's admin grant, which ended its prefix grants. When it got that grant again, they worked again.

**Cause.** Each request checked only the signer's newest certificate.

**Fix.** When the catalog stores a signer's certificate that may no longer administer a bucket, it revokes that signer's grants there.
As after a bucket's deletion, only the catalog has these revocations at first, so a restore in the next hour can lose them.

**Test.** `TestGrantEndsWithItsSignerRecipientOrBucket`.
