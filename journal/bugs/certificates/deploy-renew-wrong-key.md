# coset-deploy renew installed a certificate for another key

**Found by** the tester of the operator's tools (a model).

**Symptom.** The server kept running, and could not restart.

**Cause.** The script renamed whatever it had received.

**Fix.** It compares the size and the public key first. The CA also refuses a request with a replaced key.

**Cost.** Servers need `openssl`, on which the package now depends.

**Test.** `TestDeployKeepsTheCertificateThatFitsTheKey`
