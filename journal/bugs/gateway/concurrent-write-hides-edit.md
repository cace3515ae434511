# A concurrent write hides an edit from `aws s3 sync`

**Found by** the gateway's developer (a model), by reading.

**How it shows.** A file is edited at time e during its upload. Another write of its key commits at a later time c, and then the upload commits. `aws s3 sync` takes the edited file for stored.

**Cause.** For equal sizes, the AWS CLI uploads a file only if its time is after `Last-Modified`. Coset dates a version no earlier than the one that it replaces.

**Why no date is right.** The edited file must be uploaded, so `Last-Modified` must be before e. A machine that downloaded the replaced version has a file with the time c. Its sync must not upload that
over the newer version, so `Last-Modified` must be at least c, which is after e. Both machines send the same listing request. Coset keeps the second property, because its failure destroys an acknowledged write,
while a skipped edit stays on its disk. A single PUT is now [refused as late](../../decisions/late-writes.md). Overlapping multipart uploads must both succeed, so this is a limit in the manual.

**Test.** `TestUploadThatOverlapsAWriteIsDatedAfterIt` asserts the property that is kept.
