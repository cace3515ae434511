# An Arrow data set returned a prefix of a new version

**Found by** the second client tester (a model).

**How it showed.** Arrow listed a file of 1,000 rows, rclone overwrote it with 3,000, and Arrow returned the first 1,000 of those.

**Cause.** rclone's HEAD after its upload counted as Arrow's opening of the new version.

**Fix.** An opening counts only for its own program or connection.

**Cost.** After an overwrite, a HEAD by the AWS CLI no longer admits `curl -r`.

**Test.** `TestGateway/arrow-reopening`.
