# `s5cmd mv` onto the same key deleted it

**Found by** the second client tester (a model).

**How it showed.** `s5cmd mv s3://B/d/k s3://B/d/` exited with 0, and the key was gone.

**Cause.** s5cmd copies with the directive REPLACE and no metadata, which passed the check for a copy onto itself. It then deletes the source.

**Fix.** Such a copy gets 400 if its User-Agent is that of the AWS SDK for Go 1.
Rejected: refusing it for all clients, because the AWS CLI uses it to touch an object.

**Cost.** Programs on that SDK cannot remove all metadata in place. A move that sets metadata still looks like a metadata update and a delete.

**Test.** `TestGateway/copies-onto-source`.
