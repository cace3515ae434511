# Journal

One file for each design decision, check or bug: the problem, the options with their numbers, what failed, and the choice. An entry describes the code of its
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
- [Reads during a rebuild on a busy link](reads-during-rebuild.md)
- [The outcome of each documented exception and contradiction](exceptions-and-contradictions.md)

## Measurements

- [The baseline](baseline.md)
- [Measuring again after signed rows](benchmarks.md)
- [The cost of the defences against lying servers](integrity-costs.md)
- [What separate machines showed](multi-site.md)
- [Figures that left the manual](earlier-figures.md)

## Bugs

- [A HEAD before an overwrite made the next download fail](bug-head-before-overwrite-refuses-download.md)
- [A blocked bucket acknowledged the delete of a lost version](bug-delete-of-lost-version.md)
- [A blocked move alternated between two targets](bug-blocked-move-alternates-targets.md)
- [A browser read an old version from its cache](bug-browser-cache.md)
- [A burst of downloads exceeded the gateway's memory limit](bug-download-burst-memory.md)
- [A change of certificate failed a streamed put](bug-certificate-change-fails-stream.md)
- [A change of coordinator started a move to a group without room](bug-coordinator-change-forgets-space.md)
- [A command that was blocked on a pipe ignored SIGTERM](bug-blocked-pipe-ignores-sigterm.md)
- [A commit counted the acknowledgements of revoked servers](bug-commit-counts-revoked-servers.md)
- [A concurrent write hides an edit from `aws s3 sync`](bug-concurrent-write-hides-edit.md)
- [A confirmed recovery in a partition discarded the other side's writes](bug-recovery-in-a-partition.md)
- [A copy made a private file readable](bug-copy-drops-file-mode.md)
- [A copy of an outdated CA's issued/ returned a withdrawn grant](bug-copied-issued-directory-returns-grant.md)
- [A copy onto its own key reverted a write, or let `mv` delete the key](bug-copy-onto-itself.md)
- [A date condition missed a write in the same second](bug-date-misses-write-in-same-second.md)
- [A dead group never moved while 2 servers of another group were down](bug-dead-group-never-moves.md)
- [A destination's `io.EOF` ended a read without an error](bug-destination-eof-ends-read.md)
- [A destroyed delete marker misled `undelete`](bug-destroyed-marker-blocks-undelete.md)
- [A download in ranges joined two versions](bug-ranges-join-versions.md)
- [A drain accepted a full group as its receiver](bug-drain-accepts-full-receiver.md)
- [A drain that relied on a split did not end](bug-split-overfills-fullest-disk.md)
- [A drain waited for a server with a failed disk](bug-drain-waits-for-failed-disk.md)
- [A drain was accepted with the room that a rebuild needed](bug-drain-ignores-begun-moves.md)
- [A dry run accepted a configuration that apply-config refused](bug-dry-run-accepts-refused-configuration.md)
- [A failed creation of a log blocked every purge until a restart](bug-failed-log-creation-blocks-purge.md)
- [A file that was copied into a running store outlasted a confirmed purge](bug-added-file-outlasts-purge.md)
- [A flipped bit in the stored configuration kept a server from starting](bug-damaged-stored-configuration.md)
- [A full cluster ignored added groups](bug-added-group-unused-when-full.md)
- [A full cluster replaced no dead voter](bug-full-cluster-keeps-dead-voter.md)
- [A gateway with many downloads discarded most of what it fetched](bug-downloads-discard-fetches.md)
- [A healthy coordinator left its role after a callback](bug-reporting-coordinator-leaves-role.md)
- [A killed gateway confirmed a write behind a proxy](bug-killed-gateway-confirms-write.md)
- [A large object had no MD5](bug-multipart-upload-without-md5.md)
- [A late mutation destroyed a newer write](bug-late-mutation.md)
- [A learner with a blocked disk kept a change of voters running for ever](bug-learner-without-progress.md)
- [A listing let an open Arrow file join two versions](bug-arrow-stat-joins-versions.md)
- [A low descriptor limit looked like silent servers](bug-descriptor-limit-blames-servers.md)
- [A maintenance mark left the catalog without its margin](bug-maintenance-mark-voters.md)
- [A missing key list looked like a finished purge](bug-missing-key-list-exit-code.md)
- [A move did not return from a full target to its source](bug-move-does-not-return.md)
- [A move did not return to a full source](bug-move-does-not-return-to-full-source.md)
- [A move fills one group and stalls beside an empty one](bug-placement-fits-no-single-group.md)
- [A move in two zones left a target that had room](bug-faster-target-counts-shares-twice.md)
- [A move onto itself with new metadata deleted the object](bug-self-move-with-metadata.md)
- [A move to a group that became full never ended](bug-move-to-full-group.md)
- [A multipart copy lost rclone's MD5](bug-multipart-copy-drops-md5.md)
- [A multipart copy stored a mix or a prefix of its source](bug-multipart-copy-joins-versions.md)
- [A multipart upload kept the MD5 of other contents](bug-unverified-multipart-md5.md)
- [A mutation of a blocked bucket waited for its whole timeout](bug-blocked-mutation-waits.md)
- [A mutation that ran was reported as refused](bug-executed-mutation-reported-as-refused.md)
- [A new voter delayed the lookups that preferred it](bug-new-voter-delays-lookups.md)
- [A paged listing of versions omitted one](bug-version-listing-omits-version.md)
- [A permission error erased intact shares](bug-permission-error-erases-shares.md)
- [A permission or descriptor error could discard a voter's database](bug-discarded-voter-database.md)
- [A power loss that destroyed a group plus 2 needed a confirmed recovery](bug-group-loss-in-power-loss.md)
- [A purge after a rollback to the second release leaves quarantined shares](bug-rollback-keeps-quarantined-shares.md)
- [A purge left no `purge` record](bug-purge-without-audit-record.md)
- [A purge left the shares of a second log with the same number](bug-duplicate-log-number.md)
- [A purge list skipped keys, and its exit code hid failures](bug-purge-list-skips-keys.md)
- [A purge was confirmed by a search that preceded it](bug-purge-reuses-earlier-search.md)
- [A purge was confirmed while shares without a key remained](bug-purge-ignores-unregistered-shares.md)
- [A put after the silent loss of a voter did not survive a group plus 2 unaided](bug-put-after-silent-voter-loss.md)
- [A put that died before the upgrade blocked the purges of its bucket](bug-uncommitted-share-blocks-purges.md)
- [A query with a distant time missed a destroyed version](bug-distant-time-overflows.md)
- [A queued move stored a prefix of a newer version](bug-queued-move-truncates.md)
- [A quorum behind a partition acknowledged deletes that a recovery lost](bug-partitioned-quorum-acknowledges.md)
- [A range joined two versions after a long pause](bug-range-after-long-pause.md)
- [A read of a blocked bucket waited for its whole timeout](bug-blocked-read-waits.md)
- [A read of share format 1 without a witness is delivered](bug-unsigned-read-without-witness.md)
- [A read refused after a wrong move and another move (one case is open)](bug-read-after-wrong-moves.md)
- [A read timed out although a needed server had been reachable for 5 s](bug-failed-dial-repeated-late.md)
- [A rebuild stalled although its zone had room in total](bug-rebuild-does-not-split-placement.md)
- [A recovery that counted inactive groups made two catalogs](bug-recovery-with-inactive-groups.md)
- [A recursive purge gave key names to a lab without the read grant](bug-purge-reveals-names.md)
- [A refused configuration spread and stopped the catalog](bug-refused-configuration-spreads.md)
- [A removed voter made a lost quorum look like a partition](bug-removed-voter-hides-lost-quorum.md)
- [A repeated access key kept its rights if one entry had an error](bug-repeated-access-key.md)
- [A repeated delete made `undelete` refuse a kept version](bug-repeated-delete-blocks-undelete.md)
- [A request for the last bytes got 412 for a day](bug-suffix-range-refused.md)
- [A restore before the end of the upgrade returned old contents](bug-restore-during-upgrade.md)
- [A restore blocked an unchanged bucket, and blamed the voters](bug-restore-blocks-unchanged-bucket.md)
- [A restore never rebuilt a segment that was split between two groups](bug-restore-split-segment.md)
- [A restore or recovery with replacements at new addresses never served](bug-replacements-at-new-addresses.md)
- [A restore reused numbers that servers, labs and exports remember](bug-restore-reuses-numbers.md)
- [A restore reverted a delete without an error](bug-restore-reverts-delete.md)
- [A restore reverted a recursive delete that followed an unknown outcome](bug-unacknowledged-delete-leaves-no-mark.md)
- [A restore reverted a repeated delete without an error](bug-repeated-delete-leaves-no-mark.md)
- [A restore reverted the delete of a file that was written during the backup](bug-put-beside-backup-leaves-no-mark.md)
- [A restored CA directory could admit a revoked lab again](bug-restored-ca-readmits-revoked-lab.md)
- [A restored CA directory reverted later changes of grants](bug-updated-ca-forgets-grants.md)
- [A restored catalog returned old contents, and expired what a newer backup holds](bug-restore-returns-old-contents.md)
- [A restored upload completed without its shares](bug-restored-upload-completes-without-parts.md)
- [A retired disk that returned during a put counted as harmless](bug-returned-disk-undercounted.md)
- [A retransmitted S3 request destroyed a newer write](bug-retransmitted-s3-request.md)
- [A revoked key was certified again](bug-revoked-key-certified-again.md)
- [A rolling restart failed a slow stream](bug-rolling-restart-fails-stream.md)
- [A rolling restart lowered the rank of files](bug-rolling-restart-lowers-rank.md)
- [A round trip garbled non-ASCII metadata](bug-metadata-round-trip.md)
- [A running `sync` stored the parts of a purged file](bug-sync-leaves-parts-of-purged-file.md)
- [A running group stayed down](bug-silent-group.md)
- [A scrub during a move was reported as complete](bug-move-fakes-complete-scrub.md)
- [A scrub finding returned after `admin check`](bug-finding-returns-after-admin-check.md)
- [A server rewrote a delete mark that it already had](bug-delete-mark-is-rewritten.md)
- [A server that missed a ledger update kept an ended finding for hours](bug-missed-ledger-update-keeps-finding.md)
- [A shorter retention ended an open read](bug-shorter-retention-ends-read.md)
- [A shutdown ended downloads cleanly, and left them out of the access log](bug-gateway-shutdown.md)
- [A shutdown in sequence moved every voter into one group](bug-sequential-shutdown.md)
- [A small memory_limit stopped the rebuild of a group](bug-small-memory-limit.md)
- [A stalled entropy device hung every write](bug-stalled-entropy-device.md)
- [A store was tied to no cluster, catalog or directory](bug-store-without-owner.md)
- [A test of a lying follower panicked in its setup](bug-lying-follower-test-starts-early.md)
- [A test of lying servers did not run under the race detector](bug-three-liars-skipped-race.md)
- [A version marker revealed keys outside the prefixes of a key pair](bug-version-marker-reveals-key.md)
- [A voter's crash lost its newest read records](bug-crash-loses-read-records.md)
- [A write that resembled an earlier one got 200 and was not stored](bug-false-repetition.md)
- [A write-only client could not complete its own upload](bug-write-only-upload-evicted.md)
- [After one listing, every new range got 412](bug-old-listing-refuses-range.md)
- [An Arrow data set returned a prefix of a new version](bug-listed-size-truncates-read.md)
- [An Arrow dataset joined two versions after a pause](bug-listed-read-joins-versions.md)
- [An `operate` grant could pause repair for ever](bug-operator-pauses-repair.md)
- [An administrator's `repair limit` removed the end of an operator's pause](bug-repair-limit-extends-pause.md)
- [An alias answered with another ID than its listing](bug-alias-differs-from-listing.md)
- [An expired administrator's key replaced a running catalog](bug-expired-administrator-restores.md)
- [An idle Arrow file joined two versions after a second HEAD, or if it was small](bug-reopened-file-joins-versions.md)
- [An idle Arrow file returned bytes of a newer version](bug-idle-arrow-file.md)
- [An interrupted set-grants never revoked](bug-interrupted-set-grants.md)
- [An isolated coordinator in the leader's group stopped that group's repair](bug-isolated-coordinator-beside-leader.md)
- [An open file returns a newer version in its second pass](bug-open-file-continues-after-new-read.md)
- [An outdated CA directory returned a withdrawn grant](bug-outdated-ca-returns-withdrawn-grant.md)
- [An outdated CA directory returned a withdrawn grant during an upgrade](bug-outdated-ca-returns-grant-during-upgrade.md)
- [An outdated CA's own withdrawal certifies a withdrawn grant](bug-outdated-withdrawal-certifies-withdrawn-grant.md)
- [An unconfirmed purge was reported as complete](bug-unconfirmed-purge-exit-code.md)
- [An upgrade after a recovery and a rollback left no catalog](bug-upgrade-after-recovery-and-rollback.md)
- [Another user's unfinished download failed every `sync`](bug-other-users-unfinished-download.md)
- [Arrow could not read a directory again after an overwrite](bug-arrow-reread-refused.md)
- [Arrow gets one 412 when it reads a file again in another way](bug-arrow-header-refused-once.md)
- [Arrow lost the message of a refused range](bug-arrow-error-message.md)
- [Behind a proxy, a second late attempt replaced a newer write](bug-second-late-attempt-replaces-write.md)
- [CPU overload cost the quorum for 95 s (not reproduced)](bug-overload-costs-quorum.md)
- [Clients used up the voters' file descriptors](bug-descriptor-exhaustion.md)
- [Concurrent reads exceeded `MemoryLimit`](bug-concurrent-reads-exceed-memory-limit.md)
- [Downloads replaced newer local files](bug-download-destroys-local-data.md)
- [Every `sync` downloaded a linked file again](bug-sync-downloads-link-again.md)
- [Frozen servers stopped all uploads and doubled a gateway's memory](bug-frozen-servers-stall-uploads.md)
- [Gets failed when 32 processes started on a 10 Mbit/s link](bug-read-times-out-despite-progress.md)
- [Idle connections exceeded the gateway's memory limit](bug-idle-connections-memory.md)
- [Late audit records made `--since` skip others](bug-late-audit-records.md)
- [Moves and puts kept returning to nearly full groups](bug-nearly-full-groups.md)
- [Mutations ignored a condition, or acted on another target](bug-mutation-ignores-limit.md)
- [No server could restart after the fourth CA rotation](bug-fourth-ca-rotation-blocks-restart.md)
- [One --allow-shared-hosts turned the host check off for ever](bug-shared-hosts-flag-persists.md)
- [One follower could state usage and bucket counts](bug-one-voter-states-counts.md)
- [One full disk blocked every purge](bug-full-disk-blocks-purge.md)
- [One group on old disks ran a second catalog](bug-second-catalog-from-old-disks.md)
- [One reset of a client's connections failed a long stream](bug-connection-reset-fails-stream.md)
- [One thread's retry let another join two versions](bug-retry-ends-other-threads-read.md)
- [One voter wrote the backup unconfirmed](bug-unconfirmed-backup.md)
- [Peers without credentials could block certificate renewals](bug-renewal-limit.md)
- [Peers without credentials could hold all connections of a gateway](bug-gateway-connections.md)
- [Puts were refused for 8 s after the loss of a group plus 2](bug-put-waits-after-group-loss.md)
- [Rebalancing took a share from healthy files](bug-rebalance-onto-one-small-disk.md)
- [Records of large grants blocked the audit log](bug-large-audit-records.md)
- [Repair onto full disks sent without end](bug-repair-onto-full-disks.md)
- [Replacements of servers that are only cut off make two catalogs (open)](bug-replacements-of-running-servers.md)
- [Retired disks with live shares counted as harmless](bug-retired-disks-undercounted.md)
- [Servers flooded the voters after a restore changed the origin](bug-origin-refusal-is-retried.md)
- [Status called readable files unreadable](bug-read-only-disks-reported-unreadable.md)
- [The access log lacked the requests of a killed gateway](bug-access-log-lacks-running-request.md)
- [The dashboard showed unknown servers as down](bug-dashboard-shows-unknown-as-down.md)
- [The download guard missed bytes that came from the cache](bug-cache-hit-hides-range.md)
- [The end of a CA rotation denied a valid lab](bug-resumed-session-after-rotation.md)
- [The largest timeout failed reads on a healthy cluster](bug-largest-timeout-overflows.md)
- [The planner chose a wiped source, or a group with one full disk](bug-planner-misjudges-room.md)
- [The restore's commands omitted steps and losses](bug-restore-procedure.md)
- [The scrub of a damaged store took over 3 minutes](bug-slow-scrub-of-damaged-store.md)
- [The search for an Arrow process exceeded Arrow's timeout](bug-slow-process-lookup.md)
- [The simulated operator recovered the catalog with too few servers](bug-simulated-operator-recovers-with-too-few.md)
- [The store claimed shares that it had lost](bug-store-claims-lost-shares.md)
- [Three tests that were listed as flaky](bug-flaky-tests.md)
- [Two keys were downloaded to one file](bug-two-keys-one-file.md)
- [Two liars got three right shares quarantined](bug-key-blocks-frame-right-shares.md)
- [Two operators both passed the check of a maintenance](bug-concurrent-maintenance.md)
- [Two runs of `sync` for one large file both failed](bug-concurrent-syncs-both-fail.md)
- [Two runs of coset-luks rebind destroyed a volume](bug-concurrent-rebind.md)
- [Two values from other servers could cause a panic](bug-panics-on-peer-values.md)
- [Voters with outdated certificates blocked a recovery and a restore](bug-untrusted-voters-block-recovery.md)
- [Waiting requests took a gateway beyond its memory limit](bug-waiting-requests-memory.md)
- [With a slow clock, every retry of a PUT gets 503](bug-slow-clock-put-refused-on-every-retry.md)
- [Without a quorum, status omitted every voter that had ever been replaced](bug-quorum-advice.md)
- [Write errors undid an erasure](bug-write-errors-undo-erasure.md)
- [`--no-overwrite` was refused with only the write grant](bug-write-only-no-overwrite.md)
- [`HashPart` read contents without an audit record](bug-hash-part-without-audit-record.md)
- [`If-Modified-Since` kept a destroyed version](bug-not-modified-after-promotion.md)
- [`Put` failed for a section that ends past its file](bug-section-reader-past-end.md)
- [`Put` of a slow stream ignored its context](bug-slow-stream-ignores-context.md)
- [`admin check` reported a stored share as lacking after one failed probe](bug-check-reports-share-after-one-failed-probe.md)
- [`admin scrub` left no audit record](bug-scrub-without-audit-record.md)
- [`aws s3 sync` never uploaded an edit made during an upload](bug-edit-during-upload-missed.md)
- [`coset-deploy install` ignored files that it could not read](bug-deploy-ignores-unreadable-files.md)
- [`coset-deploy` could install the bootstrap marker twice](bug-deploy-keeps-bootstrap-marker.md)
- [`coset-luks attach` erased a volume with a damaged superblock](bug-attach-formats-damaged-volume.md)
- [`doctor` did not name a server that missed the upgrade](bug-doctor-omits-earlier-release.md)
- [`get -r` kept the unfinished download of a purged prefix](bug-get-tree-keeps-unfinished-download.md)
- [`get` to a descriptor link replaced the redirected file](bug-get-to-descriptor-link.md)
- [`make audit` failed on one mutant for the wrong reason](bug-audit-stops-before-its-scan.md)
- [`make audit` ran into its timeout of 2 hours](bug-stall-watchers-stop-tests.md)
- [`make faults` did not detect `restart-gate`](bug-stale-quorum-fault-replaces-voters.md)
- [`make simulate` did not detect `holders-outside-placement`](bug-undetected-mutation.md)
- [`mc mv` deleted its source after a refused copy](bug-failed-copy-looks-successful.md)
- [`partNumber` read another part than GetObjectAttributes listed](bug-part-numbers.md)
- [`put --metadata` shortened values](bug-put-metadata-drops-characters.md)
- [`put -r` and `sync` ran out of file descriptors](bug-tree-exceeds-descriptor-limit.md)
- [`put` stored a mix of old and new contents](bug-put-stores-mixed-contents.md)
- [`rclone move --checksum` deleted the only copy of a changed file](bug-put-seals-no-md5.md)
- [`recover-catalog` left no audit record](bug-recovery-has-no-audit-record.md)
- [`rm -r` deleted a key that `get -r` omitted](bug-get-tree-omits-prefix-key.md)
- [`s5cmd mv` onto the same key deleted it](bug-s5cmd-move-onto-itself.md)
- [`status` said healthy while a restore blocked a bucket](bug-healthy-with-blocked-buckets.md)
- [`sync` and `put -r` stored another user's open file](bug-unknown-writer.md)
- [`sync` called changed files unchanged](bug-sync-trusts-commit-time.md)
- [`sync` replaced an object that was committed during its upload](bug-sync-overwrites-newer-object.md)
- [`sync` sealed the SHA-256 of no bytes for a file with a stated size of 0](bug-sync-seals-wrong-checksum.md)
- [`sync` uploaded a key whose purge had found nothing](bug-sync-uploads-purged-file.md)
- [`undelete` restored the version of an earlier delete](bug-undelete-after-several-deletes.md)
- [`undelete` restored the wrong version, or hid that the right one was gone](bug-undelete-restores-wrong-version.md)
- [`update-ca` kept a replaced key](bug-update-ca-keeps-replaced-key.md)
- [`update-ca` preferred a revoked certificate to the published one](bug-update-ca-keeps-revoked-record.md)
- [`update-ca` replaced a certificate from its arguments by an older one](bug-update-ca-adopts-older-certificate.md)
- [apply-config reported running servers as silent](bug-apply-config-skips-running-servers.md)
- [bcftools exits with 0 after a failed transfer](bug-bcftools-ignores-failed-transfer.md)
- [can-stop ignored full disks, scrub findings and new files](bug-can-stop-too-optimistic.md)
- [coset-deploy renew installed a certificate for another key](bug-deploy-renew-wrong-key.md)
- [fetch-lineage --force ended an upgrade beside running old voters](bug-forced-lineage-diverges-voters.md)
- [rclone and s3cmd got the MD5 of earlier contents](bug-stale-md5.md)
- [replace-server dropped the inventory's listen and metrics addresses](bug-replacement-drops-addresses.md)
- [set-grants on an outdated CA directory undid a revocation](bug-outdated-ca-undoes-revocation.md)
- [status called files unreadable because of a superseded version](bug-superseded-version-unreadable.md)
- [status was healthy while full disks refused ordinary files](bug-healthy-with-full-disks.md)
- [sync failed a linked file that nobody changed](bug-sync-fails-on-linked-file.md)
- [update-ca returned a grant that an earlier release had withdrawn](bug-update-ca-returns-grant-of-earlier-release.md)
- [update-ca revoked a server's second replacement](bug-update-ca-revokes-replaced-server.md)
- [wait-healthy passed while servers were down](bug-wait-healthy-ignores-empty-placements.md)
