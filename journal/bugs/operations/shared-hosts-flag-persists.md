# One --allow-shared-hosts turned the host check off for ever

**Found by** the fleet tester (a model).

**Symptom.** After one `replace-server --allow-shared-hosts`, `add-group` accepted 15 servers on one host without the flag.

**Cause.** The flag left a marker in the CA's directory.

**Fix.** No marker is written, and an existing one is ignored.

**Cost.** A test cluster needs the flag on each command that adds a server to a shared host.

**Test.** `TestFleetChangesDoNotShareHosts`, whose last assertion required the old behavior and is now inverted.
