# Late audit records made `--since` skip others

**Found by** the fourth catalog tester (a model), by reading.

**Symptom.** After a voter had committed its spool over an hour late, a query by time could omit newer records before those in the log.

**Cause.** The binary search assumed that times are out of order by at most an hour.

**Fix.** In format 4 the catalog keeps the longest delay of any record, and the search starts that much earlier. Among older records it relies only on those that have the leader's time. A commit time in each record was rejected,
because earlier releases could not decode it.

**Cost.** One counter, which never falls, so one very late record lengthens all later scans. Before format 4, a run of 4,096 read records can make a query scan the log from there or from its start.

**Test.** `TestQueryByTimeFindsRecordsBeforeLateOnes`.
