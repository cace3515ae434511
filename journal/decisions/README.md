# Decisions

- [Grants, people, locks and an offline root](access.md)
- [Direct or forwarded aggregation](aggregation-shape.md)
- [At most one catalog: arbiter groups and applied machines](arbiter-groups.md)
- [Repair on a link that readers keep busy](busy-links.md)
- [Catalog format 6, and the end of the rolling upgrade from 0.4.0](catalog-format-6.md)
- [The catalog's lineage](catalog-lineage.md)
- [The catalog under a burst of new clients](catalog-overload.md)
- [Catalog requests: retries, lookups and moves](catalog-requests.md)
- [A catalog of 50 million entries](catalog-scale.md)
- [Certificates without delivery](certificate-renewal.md)
- [A client's reads under overload](client-admission.md)
- [Client reads: trust, hedging and read-ahead](client-reads.md)
- [One window per client](client-window.md)
- [Client writes: stragglers, retries and memory](client-writes.md)
- [Verifying repairs: the codeword check](codeword-check.md)
- [One confirmed query](confirmed-query.md)
- [Copies and renames without moving data](copies.md)
- [How a purge finds the copies that were encoded again](copy-sets.md)
- [A spare takes over a dead server's index](dead-servers.md)
- [Reads after a loss](degraded-reads.md)
- [A throttle that yields only to its own delay](delay-controller.md)
- [Two rules that protect live shares](deletion-and-reports.md)
- [One deletion queue, and what a purge confirms](deletion-queue.md)
- [Erasing discarded disks by key rotation](disk-encryption.md)
- [A model of hard disks below the system calls](disk-model.md)
- [Failed, slow and full disks](disk-monitor.md)
- [One queue in front of each disk](disk-queue.md)
- [Who gets a busy disk's time](disk-time.md)
- [The entropy source](entropy.md)
- [Exposed shares are counted by generation](exposure-by-generation.md)
- [Extents on a share server](extent-store.md)
- [The writer of extents](extent-writer.md)
- [Repair on a link with a queue for each host](fair-links.md)
- [The CPU time of `make faults`](fault-campaign-cost.md)
- [Changing a running fleet](fleet-changes.md)
- [990 servers, 20 million files and the loss of a zone](full-size.md)
- [The S3 gateway](gateway.md)
- [Certificates, revocation and CA rotation](identity.md)
- [The share index as a cache](index-as-cache.md)
- [Puts wait for new voters without a timer](joins-without-a-timer.md)
- [The matrix kernel](kernel.md)
- [Key pads in one direction](key-pads.md)
- [Key relays](key-relays.md)
- [The targets for large files, and what stands in the way](large-file-targets.md)
- [Large files: the client's side](large-files.md)
- [Late writes: the catalog refuses a mutation whose key has changed since it was sent](late-writes.md)
- [The operate grant, and gateway keys that fail closed](least-privilege.md)
- [Faults in a local cluster](local-cluster.md)
- [Retention dates and legal holds](locks.md)
- [Manifests: the catalog's records of extents, and their reader](manifests.md)
- [A shorter manual](manual.md)
- [9,000 clients: the leader, connections and the page cache](many-clients.md)
- [The mount](mount.md)
- [When the source of a move erases its share](moved-shares.md)
- [One set of formats for extents, repair, renewal, renames and grants](new-formats.md)
- [A root key that stays offline](offline-root.md)
- [One supported predecessor, and one offline migration](one-predecessor.md)
- [Refusing a server's kept key](origin-check.md)
- [Packed local repair](packed-local-repair.md)
- [The client's token pins a download](pinned-ranges.md)
- [Prefix grants and people](prefix-grants.md)
- [A fixed window, or the delay controller behind a priority queue](priority-queue.md)
- [Durable audit records without a leader](read-records.md)
- [A range in one round trip](read-round-trips.md)
- [The tail of range reads](read-tail.md)
- [The CPU time of a rebuild](rebuild-cpu.md)
- [What a rebuild's jobs wait for on separate machines](rebuild-critical-path.md)
- [Why real machines rebuilt slowly where virtual time did not](rebuild-on-machines.md)
- [Renewal as built](renewal.md)
- [The shape of a repair job](repair-jobs.md)
- [Repair in lanes](repair-lanes.md)
- [One memory budget, and what a rebuild's CPU time consists of](repair-memory.md)
- [Repair in the order of the disks](repair-order.md)
- [Pacing repair](repair-pacing.md)
- [Planning a repair](repair-planning.md)
- [Repair as a scavenger](repair-throttle.md)
- [The cost of a small write, a part and a range](request-costs.md)
- [The restart gate and leaderless reads](restart-gate.md)
- [A renamed file outlasts a restore](restore-of-renames.md)
- [Restoring the catalog](restore.md)
- [A rolled-back group, earlier acknowledgements and diverged replicas](rolled-back-group.md)
- [The fullest server decides every move](room-for-moves.md)
- [The scrub reports, and a client decides](scrub-findings.md)
- [The secrecy audit](secrecy-audit.md)
- [Which servers count](servers-that-count.md)
- [The share format](share-format.md)
- [31 million shares on a server](share-index.md)
- [The share store](share-store.md)
- [Reads during a rebuild with 600 servers on one host](shared-host-load.md)
- [A short queue on a lab's link](short-queue.md)
- [Reads that a past reader cannot forge](signed-rows.md)
- [The simulation](simulation.md)
- [Slow voters and full disks](slow-and-full-voters.md)
- [Small files: what a request costs on the servers](small-files.md)
- [A margin that is a lower bound](status-margin.md)
- [Keeping an upload's parts in one group per sync](sync-groups.md)
- [What sync may reuse](sync-verification.md)
- [Tags, the change log, find and expiry](tags-and-changes.md)
- [Tests on a slow machine](test-scheduling.md)
- [Where the time of the main job goes](time-breakdown.md)
- [Timers that an election or a restart reset](timers-across-elections.md)
- [What limited transfers after extents](transfer-limits.md)
- [The transport](transport.md)
- [One history for every point in time](undelete-aliases.md)
- [Continuing a listing of versions after a delete](version-listing.md)
- [Versioning, purge and the audit of denials](versioning.md)
- [Voters of a dead zone, and recovery without a backup](voter-replacement.md)
- [The write rule at the acknowledgement](write-rule-at-acknowledgement.md)
- [Write tokens](write-tokens.md)
- [Reading past wrong shares](wrong-shares.md)
