# A change of certificate failed a streamed put

**Found by** a tester of the operator's tools (a model).

**Symptom.** `put -` or an S3 PUT failed with "the input stream cannot be read again" when another grant was withdrawn, a rotation ended, or a renewed certificate expired.

**Cause.** Open connections keep the old certificate. The write dropped each server that refused it.

**Fix.** The write sends those messages again, on a connection with the new certificate.

**Cost.** None.

**Test.** `TestStreamSurvivesTheWithdrawalOfAnotherGrant`
