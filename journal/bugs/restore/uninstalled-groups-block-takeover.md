# Uninstalled groups stopped every takeover

**Found by** a tester (a model).

**Symptom.** With a second group configured in every zone and none installed, no spare took over: 74 of 150 registrars answered, and a round needed 132.

**Cause.** The registry follows the signed configuration, and [must not follow the catalog](../../decisions/servers-that-count.md).

**Fix.** From catalog format 6 on, 74 of the first groups' 75 servers are a quorum too. Any other quorum needs 58 of those, so two quorums still share 57 indexes.

**Cost.** A round fails if 18 of those 75 are down, which it tolerated before. **What remains.** While the groups are not installed, a second dead server without a spare stops the takeovers.

**Test.** `TestRegistryQuorumsShareRankKAndNeedNoSecondGroups`.
