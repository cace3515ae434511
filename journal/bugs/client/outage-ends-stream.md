# An outage within the timeout ended a large put

**Found by** two testers (models).

**Symptom.** With `--timeout 10m`, a put of more than 8 MiB failed after its link had been down for 165 s.

**Cause.** The catalog ended a stream that was not renewed for the abandon timeout, whatever its writer was willing to wait.

**Fix.** From format 6 on, a stream's first extension states the writer's timeout, and the stream lives at least that long, up to the upload expiry. Writing a seekable input again was rejected: the writer cannot tell an expiry from a purge.

**Cost.** The extents of a killed put stay, and are charged, for its timeout. The default of 30 s changes nothing.

**Test.** `TestStreamOutlastsAnOutageWithinItsTimeout`
