# Repair onto full disks sent without end

**Found by** the core tester (a model).

**Symptom.** A group's disks filled during its rebuild. Repair sent 6.2 GB in 65 s for 168 MB of files, and `wait-healthy --timeout 20s` did not end.

**Cause.** A server's flag `Full` clears 10 s after a refusal, and a target refuses only after the transfer. Each round sent every missing share again, and the discarded bytes counted as rebuilt.

**Fix.** After a round without progress, a member that was full within the last minute gets only its shortest missing share of the span. That trial does not count as rebuilt bytes. Once it is stored, the next round is complete again. Sending nothing below a number of free bytes was rejected: a refusal is what makes a server erase its quarantined shares early.

**Cost.** The trials go on while the disks are full. A successful one is missing from the count of rebuilt bytes.

**Test.** `TestRepairOntoFullDiskSendsLessThanOneRebuild`.
