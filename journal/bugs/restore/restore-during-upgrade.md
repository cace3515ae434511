# A restore before the end of the upgrade returned old contents

**Found by** the second operator tester (a model).

**Symptom.** With the new release on all servers but no signed lineage, `get` returned v1 after the restore had lost v2.

**Cause.** Blocked buckets were records of catalog format 4.

**Fix.** The leader blocks with a command that every release applies alike: a quota for the impossible lab `(blocked)BUCKET`. It blocks all buckets before it initializes the
restored state, runs the usual survey, and refuses dependent mutations before it proposes them. While a bucket is blocked, its ticks do not advance the catalog time. Format 4 converts the records.
Rejected: refusing the restore, because ending the upgrade needs a catalog; and blocking whenever shares are protected, which would stop a cluster that was restored long ago.
The fourth catalog tester (a model) found that a recovery from one voter then never served: the block waited for more voters, which only an initialized leader adds. It no longer waits.

**Cost.** Until the acceptance, no retention ends. One command and audit record per blocked bucket. Voters of an earlier release ignore the blocks and list them in `admin usage`,
and their leader refuses `accept-lost-commits`.

**Test.** `TestRestoreBeforeFormat4BlocksBucketsWithLostCommits`, `TestRecoveryFromOneVoterBeforeFormat4`.
