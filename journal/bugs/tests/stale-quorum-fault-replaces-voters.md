# `make faults` did not detect `restart-gate`

**Found by** `make faults`.

**Symptom.** Without the restart gate, the fault `stale-quorum` caused no violation.

**Cause.** The fault put all groups into maintenance to keep its four stopped voters from being replaced, and waited for acknowledged puts. Groups in maintenance now [supply voters](../catalog/maintenance-mark-voters.md), and puts wait for the replacement. So the four were no longer voters when they returned, and the six stale servers were no quorum. The product was right.

**Fix.** The write that the four miss is a delete, which does not wait for a replacement. The quorum stops right after it, and a client reads the deleted key while the six run. The mutation, the seed and the durations are unchanged.

**Cost.** The six lack a delete, where they lacked dozens of puts.

**Test.** `TestMutations/restart-gate` in `make faults`.
