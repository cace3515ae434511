# A multipart object with full metadata and a tag could not be rewritten

**Found by** a tester (a model).

**Symptom.** `rewrite`, and `cp` to another bucket, failed with "metadata exceeds the limit".

**Cause.** The new upload carried the tags in its metadata until its completion, so one limit applied to their sum.

**Fix.** The client that encodes a version again also completes the upload, so it passes the tags to the completion. That costs nothing.

**Test.** `TestRewriteKeepsFullMetadataBesideTags`
