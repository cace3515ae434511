# can-stop ignored full disks, scrub findings and new files

**Found by** the fleet tester (a model).

**Symptom.** With 4 full servers in one group, `can-stop` of another said "writes use dimension 40", and every put then failed.

**Cause.** It counted every running server as able to store a share, and every stored share as right. A placement without a file had no margin to check.

**Fix.** Full, failed and slow servers do not count for writes. A scrub finding refuses every stop. Each writable placement is also checked for a file that would be written now.

**Cost.** Stops are refused until `admin check --reported` has corrected a finding.

**Test.** `TestChecksCountFullServers`, `TestStopIsNotSafeWithAScrubFinding`, `TestChecksCountPlacementsWithoutFiles`
