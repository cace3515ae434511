# A blocked bucket acknowledged the delete of a lost version

**Found by** the operator tester (a model), who saw it once through S3.

**Symptom.** After a restore, the delete of a version that only the lost history had succeeded. A newer backup would have brought it back.

**Cause.** The block refused the delete of an absent key, but not of an absent version.

**Fix.** It refuses both.

**Cost.** None.

**Test.** `TestBlockedBucketRefusesDeleteOfAbsentVersion`
