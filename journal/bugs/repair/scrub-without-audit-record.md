# `admin scrub` left no audit record

**Found by** a developer (a model).

**Symptom.** The audit log promises every administrative action, and lacked this one.

**Cause.** The command calls the servers directly, and changes nothing in the catalog.

**Fix.** It first commits a `request-scrub` record. A request that the servers then refuse, as while repair is paused, is recorded too.

**Cost.** One mutation of format 4. Before that format there is no record, because earlier voters could not apply it. An earlier or modified client writes none either.

**Test.** `TestAuditLogRecordsAScrubRequestInFormat4`
