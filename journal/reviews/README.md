# Reviews

- [Review of the design of access](access-design.md)
- [The baseline](baseline.md)
- [Measuring again after signed rows](benchmarks.md)
- [Check of the catalog's lineage](catalog-lineage-check.md)
- [Decisions on 36 contradictions in the manual of 0.5.0](contradictions.md)
- [The cost of release 0.6.0](cost-of-release-0.6.md)
- [A second check of the takeover by a spare](dead-servers-proof.md)
- [Figures that left the manual](earlier-figures.md)
- [What earlier releases added and fixed](earlier-releases.md)
- [The outcome of each documented exception and contradiction](exceptions-and-contradictions.md)
- [Review of the code and the changed tests for extents and lanes](extents-and-lanes-code.md)
- [The fault campaign](fault-campaign.md)
- [Review of late writes and pinned ranges](gateway-rules-check.md)
- [Access and daily work at 19bc9a52](guards-check.md)
- [The cost of the defences against lying servers](integrity-costs.md)
- [Review of limited keys, locks and the changed tests](keys-and-locks-code.md)
- [A second proof of repair with lanes](lanes-proof.md)
- [Check of the main job, grants, purges and audit records](local-fixes-check.md)
- [Check of the mount's second design](mount-design-check.md)
- [Check of the comparison of moved shares](move-check.md)
- [What separate machines showed](multi-site.md)
- [Check of the design of the new formats](new-formats-check.md)
- [Thirteenth promise check: the index, the deletion queue, the lineage and the upgrade](promise-check-2.md)
- [Fourteenth promise check: grouped writes, kept shares, the gateway and full disks](promise-check-3.md)
- [Reads and writes under faults, at 19bc9a52](promise-check-4.md)
- [The independent promise check](promise-check.md)
- [Check of the proofs](proof-check.md)
- [Reads during a rebuild on a busy link](reads-during-rebuild.md)
- [Check of the key relays](relay-check.md)
- [Review of the code of renewal](renewal-code.md)
- [A second proof of share renewal](renewal-proof.md)
- [The gateway against ceph/s3-tests](s3-tests.md)
- [Review of the tests and promises changed between 790e806 and ea30a13](test-review-2.md)
- [Review of the tests changed after 050e245a](test-review-3.md)
- [Fourth review of changed tests, of two quorums, and of format 5 compatibility](test-review-4.md)
- [Review of changed tests](test-review.md)
- [Review of the upgrade, the migration and the arbiters](upgrade-and-arbiters-check.md)
