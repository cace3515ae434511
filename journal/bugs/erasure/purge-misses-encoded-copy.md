# A purge confirmed the erasure while a copy stayed readable

**Found by** a tester (a model), in two ways, and by reading.

**Symptom.** After 1,000 copies of a file, `coset cp` made one that the purge did not name. After `aws s3 mv` in parts, or `coset mv` across buckets, the withdrawal's search lacked the former name.
The 1,000th rename of a file was a copy and a delete. A list with a file and its copy needed a second run.

**Cause.** Only shared segments had a record of their users.

**Fix.** [Copy sets](../../decisions/copy-sets.md), which has the cost and the limits. A move within a bucket deletes its source in the commit, also if it encodes the file again. `--keys-from` repeats a purge that has named a copy.

**Test.** `TestPurgeNamesEveryEncodedCopy` and the other tests of its file, `TestPurgeNamesTheCopiesOfRecipients`, the gateway's `purge-of-encoded-copies`, and `TestDocumentedWithdrawalFindsEveryKindOfKey`.
