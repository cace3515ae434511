# A restore could miss a delete whose marks were on lost disks

**Found by** reading.

**Symptom.** A deleted file could be read in a bucket that was not blocked.

**Cause.** A delete needs its mark on 39 servers, and the survey ended after 37 of 75 answers. The one server in both sets may have had a new disk.

**Fix.** The survey needs 54 answers, so the sets share more than a group plus 2. A read at k = 54 needs as many.

**Cost.** With more servers down, all buckets stay blocked until `accept-lost-commits`.

**What remains.** A delete with an unknown outcome may have left no mark. Its caller cannot assume that it took effect.

**Test.** `TestRestoreBlocksBucketWhoseFirstAnswersAreFromNewDisks`.
