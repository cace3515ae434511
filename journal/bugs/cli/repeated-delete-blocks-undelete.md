# A repeated delete made `undelete` refuse a kept version

**Found by** a tester of the clients (a model).

**Symptom.** After two S3 DELETEs in a suspended bucket, `undelete` said that the deleted version was not kept.

**Cause.** The second marker replaced the first, and its later time left a gap that looked like a destroyed version.

**Fix.** In catalog format 4, a marker that replaces another keeps its time.

**Cost.** None.

**Test.** `TestUndeleteAfterSeveralDeletes`
