# `update-ca` kept a replaced key

**Found by** the tester of the operator's tools (a model), by reading.

**Symptom.** A lab got a new key by `renew --requests`. An older copy of `ca/` renewed the lab before `update-ca`. The updated CA then certified the replaced key, and refused the current one.

**Cause.** The certificate with the higher serial won, and the serial says nothing about the age of its key.

**Fix.** A renewal has the claim `key-serial`, the serial of its key's first certificate. `update-ca` orders different keys by it.

**Cost.** 28 bytes in a renewed certificate. A renewal by an earlier release has no such claim, and counts as its key's first certificate.

**Test.** `TestOutdatedRenewalDoesNotRestoreAReplacedKey`
