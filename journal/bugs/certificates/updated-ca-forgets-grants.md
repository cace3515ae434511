# A restored CA directory reverted later changes of grants

**Found by** the tester of the operator's tools (a model).

**Symptom.** After the documented `update-ca`, `renew --all` took a grant from one lab and skipped another.

**Cause.** `update-ca` adopted only the configuration, and kept the outdated records.

**Fix.** `fetch-config` also saves the published certificates, and `update-ca` adopts them. A publication is refused if it drops a grant without a revocation.

**Cost.** One query for each certificate that is fetched or published. A certificate that was only ever delivered by hand must still be passed to `update-ca`.

**Test.** `TestRestoredAuthorityKeepsLaterGrants`
