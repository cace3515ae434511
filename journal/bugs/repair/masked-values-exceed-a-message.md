# The masked values of a global job exceeded the limit of a message

**Found by** reading the jobs' sizes in [a run on separate machines](../../decisions/rebuild-critical-path.md).

**Symptom.** A job fails with "message with a 8392864-byte body exceeds the limits". The failure names the collector, which becomes a suspect and so costs the next plan another lane. We saw it in a test only.

**Cause.** A processing node sends its collector 14 times a lane. Within a zone and without clients, the throttle admitted that as one fragment, and the transport allows 8 MiB.
Global jobs also had 8 MiB in place of the intended 4, because the scheduler asked for the size with a plan that had only targets, which looks local. So 13 lanes were enough to fail.

**Fix.** `sendFragments` cuts every message into fragments of at most 1 MiB, and `GetJobBytes` takes the kind of the batch.

**Test.** `TestMessageAboveTheLimitOfTheTransportIsFragmented`.
