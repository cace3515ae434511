# Journal

One file for each design decision or check: the problem, the options with their numbers, what failed, and the choice. An entry describes the code of its
day. The [manual](../README.md#manual) describes the current product.

## Coding and secrecy

- [The matrix kernel](kernel.md)
- [The entropy source](entropy.md)
- [The share format](share-format.md)
- [Key pads in one direction](key-pads.md)
- [Write tokens](write-tokens.md)
- [Reads that a past reader cannot forge](signed-rows.md)
- [Reading past wrong shares](wrong-shares.md)
- [The secrecy audit](secrecy-audit.md)
- [Check of the proofs](proof-check.md)

## Clients and the gateway

- [Client writes: stragglers, retries and memory](client-writes.md)
- [Client reads: trust, hedging and read-ahead](client-reads.md)
- [One window per client](client-window.md)
- [A short queue on a lab's link](short-queue.md)
- [A range in one round trip](read-round-trips.md)
- [The tail of range reads](read-tail.md)
- [Large files: the client's side](large-files.md)
- [Small files: what a request costs on the servers](small-files.md)
- [The cost of a small write, a part and a range](request-costs.md)
- [The transport](transport.md)
- [The S3 gateway](gateway.md)
- [What sync may reuse](sync-verification.md)
- [Versioning, purge and the audit of denials](versioning.md)
- [Continuing a listing of versions after a delete](version-listing.md)
- [One history for every point in time](undelete-aliases.md)
- [The gateway against ceph/s3-tests](s3-tests.md)

## Share store

- [The share store](share-store.md)
- [31 million shares on a server](share-index.md)
- [The share index as a cache](index-as-cache.md)
- [Failed, slow and full disks](disk-monitor.md)
- [Two rules that protect live shares](deletion-and-reports.md)
- [One deletion queue, and what a purge confirms](deletion-queue.md)

## Catalog

- [Catalog requests: retries, lookups and moves](catalog-requests.md)
- [One confirmed query](confirmed-query.md)
- [A catalog of 50 million entries](catalog-scale.md)
- [The restart gate and leaderless reads](restart-gate.md)
- [A rolled-back group, earlier acknowledgements and diverged replicas](rolled-back-group.md)
- [Voters of a dead zone, and recovery without a backup](voter-replacement.md)
- [Slow voters and full disks](slow-and-full-voters.md)
- [Restoring the catalog](restore.md)
- [The catalog's lineage](catalog-lineage.md)
- [Check of the catalog's lineage](catalog-lineage-check.md)

## Repair and the scrub

- [The shape of a repair job](repair-jobs.md)
- [Planning a repair](repair-planning.md)
- [Direct or forwarded aggregation](aggregation-shape.md)
- [Packed local repair](packed-local-repair.md)
- [The CPU time of a rebuild](rebuild-cpu.md)
- [Pacing repair](repair-pacing.md)
- [Repair as a scavenger](repair-throttle.md)
- [A throttle that yields only to its own delay](delay-controller.md)
- [Repair on a link with a queue for each host](fair-links.md)
- [Repair on a link that readers keep busy](busy-links.md)
- [Verifying repairs: the codeword check](codeword-check.md)
- [The scrub reports, and a client decides](scrub-findings.md)
- [When the source of a move erases its share](moved-shares.md)
- [Check of the comparison of moved shares](move-check.md)
- [Check of the key relays](relay-check.md)
- [Key relays](key-relays.md)

## Operations

- [Certificates, revocation and CA rotation](identity.md)
- [Certificates without delivery](certificate-renewal.md)
- [Changing a running fleet](fleet-changes.md)
- [The operate grant, and gateway keys that fail closed](least-privilege.md)
- [Erasing discarded disks by key rotation](disk-encryption.md)
- [A margin that is a lower bound](status-margin.md)
- [A shorter manual](manual.md)

## Tests and checks

- [Faults in a local cluster](local-cluster.md)
- [The fault campaign](fault-campaign.md)
- [The simulation](simulation.md)
- [The independent promise check](promise-check.md)
- [Thirteenth promise check: the index, the deletion queue, the lineage and the upgrade](promise-check-2.md)
- [Fourteenth promise check: grouped writes, kept shares, the gateway and full disks](promise-check-3.md)
- [Review of changed tests](test-review.md)

## Measurements

- [The baseline](baseline.md)
- [Measuring again after signed rows](benchmarks.md)
- [The cost of the defences against lying servers](integrity-costs.md)
- [What separate machines showed](multi-site.md)
- [Figures that left the manual](earlier-figures.md)
