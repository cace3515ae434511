# update-ca revoked a server's second replacement

**Found by** a developer and the tester of the operator's tools (models), by reading.

**Symptom.** A server had one applied replacement and one that was only signed. `update-ca` revoked the newest certificate.

**Cause.** [An earlier fix](outdated-ca-returns-grant-during-upgrade.md) counts a revocation on each side as a withdrawal of a grant, also for servers.

**Fix.** The rule skips servers, which have no grants. It still applies to labs and administrators, because an earlier release's withdrawal looks like a revocation.

**Test.** `TestUpdateKeepsSecondReplacementOfServer`.
