# One group on old disks ran a second catalog

**Found by** the catalog tester and the fleet tester (models).

**Symptom.** Two survivors of a recovery, both in one group, returned to their disks of that time and served the old state. One run lost 229 of 230 keys.
A group that returned to an image with `catalog-bootstrap` revived a replaced catalog. `replace-server` left that file among a replacement's files.

**Cause.** The gate passed when all voters of its own membership answered, and ignored a later lineage of the same catalog. A member that had just
bootstrapped never asked the other servers for the lineage. `replace-server` removed nothing from its output directory.

**Fix.** The gate stays closed until an answering log reaches the index of the lineage, and the member also probes that lineage's voters. It compares logs: after a power loss the applied
memberships of all voters can be older than the stored lineage. After each change the leader passes the lineage to 46 servers, and a server answers only once it has learned it. A bootstrapped member
skips those 46 answers only while every answering log ends at entry 1. `replace-server` removes the marker, and nothing else, because its output can be a real data directory.

While one group holds a quorum, deletes and other mutations wait for new voters, as puts do. A rollback of that group would undo them.

**Cost.** That wait, and one request to every server after each change of voters. No format changes.

**Tests.** `TestDeleteAfterARecoveryFromOneGroupWaitsForOtherVoters`, `TestRolledBackSurvivorsOfARecoveryRunNoSecondCatalog`, `TestReplacedCatalogStaysStoppedWithAGroupOnItsFirstDiskImage` and `TestReplacementOfAnInitialVoterHasNoBootstrapFile`.
