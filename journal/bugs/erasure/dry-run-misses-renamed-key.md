# The dry run of a purge missed a renamed file

**Found by** a tester of access (a model), before the release.

**Symptom.** After `mv patient-17.bam sample-x.bam`, the first step of a withdrawal listed nothing for the patient, although the purge itself named the new key.

**Cause.** The dry run listed versions, uploads and unconfirmed purges. A former key has none of them.

**Fix.** It also lists the keys whose former sources another version still uses, within their retention and after it.

**Test.** `TestDryRunOfPurgeListsRenamedKeys`.
