# `undelete` restored the version of an earlier delete

**Found by** a tester of the clients (a model).

**Symptom.** Put A, delete, put B, delete, with B destroyed by `rm --version` or a suspended bucket: `undelete` restored A and exited with 0.

**Cause.** It checked only the delete marker that follows the kept version.

**Fix.** It asks the catalog for a destroyed version just before each newer marker.

**Cost.** One query for each further marker.

**Test.** `TestUndeleteAfterSeveralDeletes`
