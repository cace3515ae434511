# `update-ca` replaced a certificate from its arguments by an older one

**Found by** a tester of the operator's tools (a model).

**Symptom.** With a published certificate and a newer one for a new key as an argument, the CA kept the published one. The next renewal certified the replaced key, and locked the lab out.

**Cause.** Each certificate was compared with the record on disk, and not with those adopted in the same command.

**Fix.** `FindRecord` sees pending records, and the keys of all older certificates are retired.

**Cost.** None.

**Test.** `TestRestoredAuthorityAdoptsTheNewestCertificateInAnyOrder`
