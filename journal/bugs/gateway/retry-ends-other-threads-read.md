# One thread's retry let another join two versions

**Found by** the second client tester (a model).

**How it showed.** Two threads downloaded a key with one boto3 client. One got 412 and started again, and the other then got ranges of the new version.

**Cause.** A 412 and a HEAD ended every read on that connection.

**Fix.** They end one read, preferably an idle one. A thread that stays idle through a further retry looks like a read that was given up, so
[that case is open](open-file-continues-after-new-read.md).

**Cost.** A running process that has given up N reads of a key gets 412 N times after an overwrite, within the retention.

**Test.** `TestGateway/pooled-connections`.
