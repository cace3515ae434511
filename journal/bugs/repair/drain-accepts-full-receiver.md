# A drain accepted a full group as its receiver

**Found by** the disk tester (a model).

**Symptom.** `admin drain` exited with 0, and nothing moved.

**Cause.** Its check counted the reserve as free space, and ignored the flag of a full server.

**Fix.** Servers report their reserve. The check uses the servers that accept shares, and subtracts the reserve and the shares of the zone's other drains.

**Cost.** One more field in a server's status.

**Test.** `TestChecksCountFullServers`
