# `mc mv` deleted its source after a refused copy

**Found by** the gateway tester (a model).

**How it showed.** A copy that was refused after half a second got 200 and an `<Error>` body. minio-go took it for success.

**Cause.** The gateway assumed that every client parses that body.

**Fix.** Only botocore and rclone get the error in the body. Others get a reset, and no XML element before it: minio-go stops reading after the first element.
Unknown clients wait 20 s for the real status.

**Cost.** Those clients see a connection error in place of the code of a late failure.

**Tests.** `TestFailedCopyIsNoCompleteStatusOKForUnknownClient`.
