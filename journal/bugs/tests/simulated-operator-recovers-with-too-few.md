# The simulated operator recovered the catalog with too few servers

**Found by** a developer with `make simulate` (a model).

**Symptom.** Seeds 77 and 89 stop a zone, a group and a further voter. `recover-catalog` then refused for 8 minutes: 44 of 75 servers answered.

**Cause.** The product is right: the other 31 could [still run the catalog](../catalog/recovery-in-a-partition.md). The simulated operator did not take the step that the refusal names.

**Fix.** It starts exactly the missing number of servers, and only ones without catalog state. The seeds, faults, timeouts and checks are unchanged.

**Cost.** None.

**Test.** `make simulate SEEDS=77,89`
