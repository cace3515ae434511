# An open file returns a newer version in its second pass

**Found by** the second client tester (a model).

**How it showed.** pyarrow read a file of 2 MiB and kept it open. After an overwrite with 3 MiB, a second process read the key. The first then got 2 MiB of the new version.

**Cause.** A complete read ends when its program opens the key again.

**Fix.** Where the gateway can [identify Arrow's processes](arrow-reread-refused.md), one no longer ends the read of another. `overwrite.sh` of `make interop` tests that.

**Why the rest is open.** Two files that one process has open send equal requests for equal ranges, and only the older may be refused. For processes that it cannot identify, the gateway sees the same requests from one process with two pooled connections that reads the file, reopens it, and reads it and then a prefix.
Ending a read only on its own connection would refuse that process until the retention ends, as it [did for Parquet](arrow-reread-refused.md).
Refusing a range that ends at the earlier size would miss versions of equal size, and refuse readers whose block ends there.

**Test.** `TestKnownBugOpenFileContinuesAfterNewRead`.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
