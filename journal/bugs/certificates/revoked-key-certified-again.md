# A revoked key was certified again

**Found by** the fleet tester (a model).

**Symptom.** A lab was revoked and enrolled with a new key. Its first request stayed in `requests/`, and a later `renew --requests` certified it. The revoked files fetched that certificate as their renewal.

**Cause.** Only `enrol` and `replace-server` compared the request's key, and only with the subject's newest certificate.

**Fix.** The one function that issues certificates checks every request. The CA keeps each key that it revokes or replaces in `retired-keys/`, and refuses it under any name. A list in the signed configuration was rejected, because it would grow towards that file's limit.

**Cost.** One small file for each retired key. A subject cannot return to a key that a renewal has replaced. A key that an earlier release had already replaced was never recorded, so the upgrade asks for the deletion of old requests.

**Test.** `TestRevokedKeyIsNeverCertifiedAgain`
