# An expired administrator's key replaced a running catalog

**Found by** the fleet tester (a model). `restore-catalog --confirm` signed a lineage with an expired certificate, and servers started from that file.

**Cause.** A stored signature must outlast its certificate, so only the revocation was checked, also for a new one.

**Fix.** The signer checks its own certificate. A server ignores a restore file whose lineage it does not have yet, if the signer has expired. Every other way to a
server is a TLS connection, which checks the expiry.

**Cost.** A restore file must be installed before its signer's certificate expires.

**Test.** `TestExpiredAdministratorCannotReplaceTheCatalog`.
