# A query with a distant time missed a destroyed version

**Found by** the tester of the clients (a model), by reading.

**Symptom.** `HasDestroyedVersion` and `HasDestroyedVersionBetween` answered wrongly for a time before 1678 or after 2262. The command line refuses such times.

**Cause.** The conversion to nanoseconds overflowed.

**Fix.** It saturates.

**Test.** `TestDestroyedVersionQueryAcceptsDistantTimes`.
