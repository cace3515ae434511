# `coset-deploy` could install the bootstrap marker twice

**Found by** a tester of the operator's tools (a model).

**Symptom.** If ssh failed after the service had started, the local marker stayed, and a later installation sent it again.

**Cause.** The script removed it only after the start had been confirmed.

**Fix.** It removes the marker between the copy and the start.

**Cost.** None.

**Test.** `TestDeployRemovesTheBootstrapMarkerBeforeTheStart`
