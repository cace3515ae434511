# One slow machine set the rate of a whole rebuild

**Found by** a study on separate machines, which rebuilt a group at 11 MB/s per target with idle links.

**Symptom.** While one helper lost 60% of its time to the hypervisor, jobs took 9 s in place of 1.3, and the rate fell from 18 to 4 MB/s.

**Cause.** Every job waits for each of its processing nodes. The scheduler replaced a participant only for a long wait in the throttle. A slow machine waits for acknowledgements instead, and a slow receiver does not wait at all.

**Fix.** Participants report their slowest step with its receiver. [The decision](../../decisions/rebuild-critical-path.md) has the rule and its measurements.

**Cost.** A slow server costs a global job one of 13 to 15 lanes. A server of 0.5.0 reports no step.

**What remains.** A target and the helpers of a local job cannot be replaced. The jobs that are running when a machine becomes slow keep it.

**Tests.** `TestSlowMachineLosesItsRolesInGlobalJobs`, `TestSlowestStepsNameTheSlowServer`, `TestLocalJobSparesSlowMembersWhileItKeepsMostLanes`.
