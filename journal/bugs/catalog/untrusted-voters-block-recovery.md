# Voters with outdated certificates blocked a recovery and a restore

**Found by** the catalog tester, and again by the operations tester (a model).

**Symptom.** After a CA rotation, 6 or more voters lost their disks and started again. `status`, `recover-catalog` and `restore-catalog` exited with 5, "certificate signed by unknown authority".

**Cause.** Their renewed certificates were on the lost disks. A client took 6 failed handshakes as proof that its own credentials were wrong.

**Fix.** Before that error ends a call, the client asks the other servers. If it trusts one, the voters count as down. The check is in the catalog client, so it covers every command. Ignoring the error in `recover-catalog` alone would have left the other two.

**Cost.** A client with the credentials of another cluster dials every server once before it fails.

**Test.** `TestRecoveryIgnoresVotersWithUntrustedCertificates`
