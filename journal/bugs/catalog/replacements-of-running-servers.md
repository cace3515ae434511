# Replacements of servers that are only cut off made two catalogs

**Found by** the catalog tester (a model), by reading.

**Symptom.** One group and the administrator are cut off. The administrator starts 31 replacements for servers of the other side, and runs `recover-catalog --confirm`.
Both sides then acknowledge the creation of the same bucket.

**Cause.** The 46 servers of a recovery and the 30 of a lease share a server ID, but no longer a machine.

**Why no protocol can decide it.** Take two histories. In the first, 60 servers are destroyed, and the administrator replaces them and recovers. In the second they are cut off, and the
administrator does the same. The group, the replacements and the administrator receive the same messages in both, so if the first has a way back, their side serves in the second.
The 60 servers in turn cannot tell the second from the destruction of one group, after which they must serve unaided. So both sides serve, unless a real loss has no way back or the loss of a group stops the
cluster. Only the administrator can know that a machine is off. Revoking it does not help, because the revocation cannot cross the partition.

Refusing every recovery with fewer than 46 original machines would close the gap, but would also abandon readable files: one of dimension 40 survives the loss of 33 of 75 servers.

**What changed.** The command's refusal and the runbook advised replacements without this condition, and now state it. The reproduction also showed that survivors [never learned the new
addresses](../operations/replacements-at-new-addresses.md).

**Fix.** Only machines of the applied configuration [count](../../decisions/arbiter-groups.md), so the mistake of the symptom is refused. After a real loss, `--fenced` is the administrator's explicit statement that the predecessors are off.

**Test.** `TestReplacementsOfRunningServersMakeNoSecondCatalog`
