# `make audit` ran into its timeout of 2 hours

**Found by** the lead engineer (a model), in the first run of `make audit`.

**Symptom.** `test/liars -full` used one of 12 cores, and no test ended for 13 minutes. A debugger showed the process printing stacks.

**Cause.** The test harness, not the product. Each bubble's watcher dumps all stacks of the process when virtual time has stood still for 20 s. A dump stops every bubble, and takes seconds
with a dozen clusters of the default code. The watchers then kept each other's bubbles stalled.

**Fix.** A process runs for 20 s between two dumps. The check for a stopped clock is unchanged.

**Test.** `test/liars -full`, which then passed in 26 minutes on a share of 12 cores. CI's clusters are too small to show it.
