# After one listing, every new range got 412

**Found by** the gateway tester (a model). It is a regression of the [fix for Arrow's datasets](listed-read-joins-versions.md).

**Symptom.** `aws s3 ls` and `aws s3api get-object --range` ran before an overwrite. Long after the retention, each new request for a range got 412.

**Cause.** An outdated listing made every range of that program continue its earlier read.

**Fix.** That rule applies only to Arrow, of which a new process lists or opens the key first.

**Cost.** After a listing and a pause beyond the retention, another program is refused only a range that starts where it had stopped, or ends at the listed size of a shorter version.

**Test.** `TestOldListingDoesNotRefuseNewRange`.
