# A restore or recovery with replacements at new addresses never served

**Found by** the operations tester (a model).

**Symptom.** The voters' machines were replaced with `replace-server --address`. `restore-catalog` selected the replacements, and no catalog served although all 75 servers ran. A recovery with fewer than 30 original servers did the same.

**Cause.** Servers learn addresses from an applied configuration, and `apply-config` needs the catalog. So the survivors called the old addresses, and each replacement lacked those of later ones.

**Fix.** Once a recovery or a confirmed restore has passed its checks, the command sends the administrator's configuration to all servers. A server applies it only if it changes an address and removes no server, so other
pending changes [still need `apply-config`](refused-configuration-spreads.md). Rejected: selecting only voters at known addresses, whose lease would still lack servers.

**Cost.** The lineage exchange has a new field. Servers of an earlier release ignore it, and fetch the configuration from the others. Other changes in that configuration take effect with the addresses. One that also removes a group must be installed on the servers by hand.

**Test.** `TestRecoveryAndRestoreWithReplacementsAtNewAddresses`

Since the [arbiter groups](../../decisions/arbiter-groups.md), the command sends the configuration only with `--fenced`.
