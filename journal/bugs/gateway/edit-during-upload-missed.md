# `aws s3 sync` never uploaded an edit made during an upload

**Found by** the tester who tried public bug reports of other stores (a model).

**How it showed.** A file was edited between its last part and the completion. Every later sync took it as stored.

**Cause.** The gateway reported the time of the commit, which was after the edit.

**Fix.** A version that the gateway writes records the duration of its write, and every S3 reply subtracts that. The order of versions and `--as-of` keep the commit time.
Rejected: the time in the upload's ID. It covers no single PUT, and would change the dates of existing objects.

**Cost.** A field in catalog format 4, only for a write that spans two seconds. A lookup returns it only on request, because earlier clients hash the reply as they decode it.
An edit is still missed if another write of the key commits after it and before the completion.

**Tests.** `TestGateway/last-modified` and `state/write_duration_test.go`.
