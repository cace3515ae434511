# Bugs

## `catalog`

- [An alias answered with another ID than its listing](catalog/alias-differs-from-listing.md)
- [An alias, and the delete markers above it, never expired](catalog/alias-of-overdue-version-never-expires.md)
- [`admin check` reported a stored share as lacking after one failed probe](catalog/check-reports-share-after-one-failed-probe.md)
- [A commit counted the acknowledgements of revoked servers](catalog/commit-counts-revoked-servers.md)
- [A version was acknowledged although its earlier segments had lost their margin](catalog/commit-ignores-lost-shares.md)
- [Of two conflicting catalogs, one kept serving](catalog/conflicting-catalog-keeps-serving.md)
- [A voter's crash lost its newest read records](catalog/crash-loses-read-records.md)
- [A permission or descriptor error could discard a voter's database](catalog/discarded-voter-database.md)
- [A query with a distant time missed a destroyed version](catalog/distant-time-overflows.md)
- [A mutation that ran was reported as refused](catalog/executed-mutation-reported-as-refused.md)
- [One voter whose rejoin failed blocked every replacement](catalog/failed-rejoin-blocks-replacement.md)
- [A write that resembled an earlier one got 200 and was not stored](catalog/false-repetition.md)
- [fetch-lineage --force ended an upgrade beside running old voters](catalog/forced-lineage-diverges-voters.md)
- [A full cluster replaced no dead voter](catalog/full-cluster-keeps-dead-voter.md)
- [The renewal of a grant failed the recipient's running listing](catalog/grant-renewal-leaves-a-gap.md)
- [The loss of a group fails the puts that are at their commit](catalog/group-loss-fails-puts-at-their-commit.md)
- [A power loss that destroyed a group plus 2 needed a confirmed recovery](catalog/group-loss-in-power-loss.md)
- [Idle watches of a busy bucket saturated the voters](catalog/idle-watches-saturate-voters.md)
- [An invited server was its own confirmation](catalog/invited-server-confirms-itself.md)
- [A new voter gets one chunk per round trip](catalog/join-sends-one-chunk-per-round-trip.md)
- [Records of large grants blocked the audit log](catalog/large-audit-records.md)
- [Late audit records made `--since` skip others](catalog/late-audit-records.md)
- [A learner with a blocked disk kept a change of voters running for ever](catalog/learner-without-progress.md)
- [A lease could outlive the arbiter record that should have ended it](catalog/lease-outlives-arbiter-record.md)
- [A limited key could hide a grant from the audit log](catalog/limited-key-hides-grant-from-audit-log.md)
- [Listings timed out for minutes on a saturated machine](catalog/listings-time-out-under-overload.md)
- [A lookup in the leader's zone waited for two slow voters](catalog/lookup-waits-for-two-slow-voters.md)
- [A maintenance mark left the catalog without its margin](catalog/maintenance-mark-voters.md)
- [Voters without a lease served the map](catalog/map-without-lease.md)
- [Mutations ignored a condition, or acted on another target](catalog/mutation-ignores-limit.md)
- [A new voter delayed the lookups that preferred it](catalog/new-voter-delays-lookups.md)
- [Only one follower ever renewed the lease for the leader](catalog/one-follower-renews-lease.md)
- [One follower could state usage and bucket counts](catalog/one-voter-states-counts.md)
- [Servers flooded the voters after a restore changed the origin](catalog/origin-refusal-is-retried.md)
- [CPU overload cost the quorum for 95 s (not reproduced)](catalog/overload-costs-quorum.md)
- [Two values from other servers could cause a panic](catalog/panics-on-peer-values.md)
- [A quorum behind a partition acknowledged deletes that a recovery lost](catalog/partitioned-quorum-acknowledges.md)
- [A purge missed the copies that preceded an S3 move across buckets](catalog/purge-misses-copy-before-s3-move.md)
- [One purge stopped every write of the cluster](catalog/purge-stops-catalog.md)
- [A put was acknowledged before slow voters had joined](catalog/put-acknowledged-before-voters-join.md)
- [A put after the silent loss of a voter did not survive a group plus 2 unaided](catalog/put-after-silent-voter-loss.md)
- [Puts were refused for 8 s after the loss of a group plus 2](catalog/put-waits-after-group-loss.md)
- [Without a quorum, status omitted every voter that had ever been replaced](catalog/quorum-advice.md)
- [A recipient kept reading a file that was moved out of its prefix](catalog/recipient-reads-moved-file.md)
- [`recover-catalog` left no audit record](catalog/recovery-has-no-audit-record.md)
- [A confirmed recovery in a partition discarded the other side's writes](catalog/recovery-in-a-partition.md)
- [A recovery that counted inactive groups made two catalogs](catalog/recovery-with-inactive-groups.md)
- [Refused parts and running streams occupied the disks without a charge](catalog/refused-rows-without-charge.md)
- [A removed voter made a lost quorum look like a partition](catalog/removed-voter-hides-lost-quorum.md)
- [Replacements of servers that are only cut off made two catalogs](catalog/replacements-of-running-servers.md)
- [A full cluster with a large catalog replaced no dead voter](catalog/reserve-too-small-for-voter.md)
- [Saturated cores stopped the catalog and changed its leader](catalog/saturated-cores-stop-the-catalog.md)
- [One group on old disks ran a second catalog](catalog/second-catalog-from-old-disks.md)
- [A shutdown in sequence moved every voter into one group](catalog/sequential-shutdown.md)
- [A shorter retention ended an open read](catalog/shorter-retention-ends-read.md)
- [On slow disks no voter was ever replaced](catalog/slow-disk-never-joins.md)
- [A spare kept a returning voter from restoring the quorum](catalog/spare-hides-voter.md)
- [A group's return split placements for minutes](catalog/splits-cause-each-other.md)
- [A voter that had just started refused a valid prefix grant](catalog/starting-voter-refuses-recipient.md)
- [Voters diverged at the end of a temporary grant](catalog/state-machine-reads-clock.md)
- [Status called the margin unknown after an election](catalog/status-after-election.md)
- [`status` never found a catalog whose initial voters had lost power](catalog/status-misses-replaced-voters.md)
- [The charge of a running stream refused valid puts, and its credit had no bound](catalog/stream-charges-refuse-valid-puts.md)
- [Counts that a lab controls made single commands and queries long](catalog/unbounded-commands-and-queries.md)
- [Voters with outdated certificates blocked a recovery and a restore](catalog/untrusted-voters-block-recovery.md)
- [A paged listing of versions omitted one](catalog/version-listing-omits-version.md)
- [Puts that wait for new voters saturate the others](catalog/waiting-puts-saturate-the-voters.md)
- [`watch` showed the keys of a time without a grant](catalog/watch-counts-expired-grant.md)
- [A client's watches filled its connection, and starved its other watches](catalog/watches-fill-their-connection.md)
- [Idle watches took the voters' request memory](catalog/watches-take-request-memory.md)
- [A withdrawn version could be moved and retagged, and ended a search](catalog/withdrawn-version-stays-usable.md)
- [The write grant erased the tags of kept versions](catalog/writer-erases-kept-tags.md)
- [The return of a zone saturates the voters (open)](catalog/zone-return-saturates-the-voters.md)

## `certificates`

- [A change of certificate failed a streamed put](certificates/certificate-change-fails-stream.md)
- [A copy of an outdated CA's issued/ returned a withdrawn grant](certificates/copied-issued-directory-returns-grant.md)
- [coset-deploy renew installed a certificate for another key](certificates/deploy-renew-wrong-key.md)
- [A prefix grant came back when its signer regained the admin grant](certificates/ended-grant-returns.md)
- [An expired administrator's key replaced a running catalog](certificates/expired-administrator-restores.md)
- [No server could restart after the fourth CA rotation](certificates/fourth-ca-rotation-blocks-restart.md)
- [A prefix grant returned with its creator's admin access](certificates/grant-returns-after-temporary-admin.md)
- [One ineffective revocation made a limited key's later `apply-config` runs fail](certificates/ineffective-revocation-fails-later-runs.md)
- [An interrupted set-grants never revoked](certificates/interrupted-set-grants.md)
- [An outdated CA directory returned a withdrawn grant during an upgrade](certificates/outdated-ca-returns-grant-during-upgrade.md)
- [An outdated CA directory returned a withdrawn grant](certificates/outdated-ca-returns-withdrawn-grant.md)
- [set-grants on an outdated CA directory undid a revocation](certificates/outdated-ca-undoes-revocation.md)
- [An outdated CA's own withdrawal certifies a withdrawn grant](certificates/outdated-withdrawal-certifies-withdrawn-grant.md)
- [Peers without credentials could block certificate renewals](certificates/renewal-limit.md)
- [The yearly renewal restored access that had ended](certificates/renewal-restores-ended-access.md)
- [A restored CA directory could admit a revoked lab again](certificates/restored-ca-readmits-revoked-lab.md)
- [The end of a CA rotation denied a valid lab](certificates/resumed-session-after-rotation.md)
- [A revoked key was certified again](certificates/revoked-key-certified-again.md)
- [The rotation of the CA locked out every serving spare](certificates/rotation-locks-out-spares.md)
- [A temporary grant that ended during `set-grants` became permanent](certificates/timed-grant-becomes-permanent.md)
- [A wider temporary grant removed a narrower one that ended later](certificates/timed-grant-shortens-another.md)
- [`update-ca` replaced a certificate from its arguments by an older one](certificates/update-ca-adopts-older-certificate.md)
- [`update-ca` kept a replaced key](certificates/update-ca-keeps-replaced-key.md)
- [`update-ca` preferred a revoked certificate to the published one](certificates/update-ca-keeps-revoked-record.md)
- [update-ca returned a grant that an earlier release had withdrawn](certificates/update-ca-returns-grant-of-earlier-release.md)
- [update-ca revoked a server's second replacement](certificates/update-ca-revokes-replaced-server.md)
- [A restored CA directory reverted later changes of grants](certificates/updated-ca-forgets-grants.md)

## `cli`

- [A command that was blocked on a pipe ignored SIGTERM](cli/blocked-pipe-ignores-sigterm.md)
- [Two runs of `sync` for one large file both failed](cli/concurrent-syncs-both-fail.md)
- [A copy made a private file readable](cli/copy-drops-file-mode.md)
- [`rm -r` deleted a key that `cp -r` omitted](cli/cp-tree-omits-prefix-key.md)
- [A denied dry run blamed the catalog, or succeeded](cli/denied-dry-run-blames-the-catalog.md)
- [A destroyed delete marker misled `undelete`](cli/destroyed-marker-blocks-undelete.md)
- [Downloads replaced newer local files](cli/download-destroys-local-data.md)
- [`find --older-than` omitted a version that had become current again](cli/find-uses-time-of-change.md)
- [`get` to a descriptor link replaced the redirected file](cli/get-to-descriptor-link.md)
- [`get -r` kept the unfinished download of a purged prefix](cli/get-tree-keeps-unfinished-download.md)
- [`rm -r` deleted a key that `get -r` omitted](cli/get-tree-omits-prefix-key.md)
- [`HashPart` read contents without an audit record](cli/hash-part-without-audit-record.md)
- [`bucket lifecycle` restored a rule that another command had removed](cli/lifecycle-loses-concurrent-change.md)
- [A missing key list looked like a finished purge](cli/missing-key-list-exit-code.md)
- [Another user's unfinished download failed every `sync`](cli/other-users-unfinished-download.md)
- [Two overlapping write-only syncs made every later one fail](cli/overlapping-write-only-syncs.md)
- [A purge list skipped keys, and its exit code hid failures](cli/purge-list-skips-keys.md)
- [`put --metadata` shortened values](cli/put-metadata-drops-characters.md)
- [`rclone move --checksum` deleted the only copy of a changed file](cli/put-seals-no-md5.md)
- [`put` stored a mix of old and new contents](cli/put-stores-mixed-contents.md)
- [A repeated delete made `undelete` refuse a kept version](cli/repeated-delete-blocks-undelete.md)
- [Every `sync` downloaded a linked file again](cli/sync-downloads-link-again.md)
- [sync failed a linked file that nobody changed](cli/sync-fails-on-linked-file.md)
- [A running `sync` stored the parts of a purged file](cli/sync-leaves-parts-of-purged-file.md)
- [`sync` replaced an object that was committed during its upload](cli/sync-overwrites-newer-object.md)
- [`sync` sealed the SHA-256 of no bytes for a file with a stated size of 0](cli/sync-seals-wrong-checksum.md)
- [`sync` refused an unchanged large file](cli/sync-second-read-starts-at-the-end.md)
- [`sync` called changed files unchanged](cli/sync-trusts-commit-time.md)
- [`sync` uploaded a key whose purge had found nothing](cli/sync-uploads-purged-file.md)
- [`put -r` and `sync` ran out of file descriptors](cli/tree-exceeds-descriptor-limit.md)
- [Two keys were downloaded to one file](cli/two-keys-one-file.md)
- [An unconfirmed purge was reported as complete](cli/unconfirmed-purge-exit-code.md)
- [`undelete` restored the version of an earlier delete](cli/undelete-after-several-deletes.md)
- [`undelete` restored the wrong version, or hid that the right one was gone](cli/undelete-restores-wrong-version.md)
- [`sync` and `put -r` stored another user's open file](cli/unknown-writer.md)
- [The manual's withdrawal garbled a key with a retention date](cli/withdrawal-list-garbles-locked-key.md)
- [One withdrawn key stopped sync, or made it replace the other files](cli/withdrawn-key-stops-sync.md)

## `client`

- [Concurrent reads exceeded `MemoryLimit`](client/concurrent-reads-exceed-memory-limit.md)
- [One reset of a client's connections failed a long stream](client/connection-reset-fails-stream.md)
- [A low descriptor limit looked like silent servers](client/descriptor-limit-blames-servers.md)
- [A destination's `io.EOF` ended a read without an error](client/destination-eof-ends-read.md)
- [The labs' dials keep an overloaded machine down](client/dials-keep-an-overloaded-machine-down.md)
- [A gateway with many downloads discarded most of what it fetched](client/downloads-discard-fetches.md)
- [A read timed out although a needed server had been reachable for 5 s](client/failed-dial-repeated-late.md)
- [Frozen servers stopped all uploads and doubled a gateway's memory](client/frozen-servers-stall-uploads.md)
- [The largest timeout failed reads on a healthy cluster](client/largest-timeout-overflows.md)
- [A listing had no name of a file that was renamed meanwhile](client/listing-omits-renamed-file.md)
- [A lost kept version refused every `grant create` of its prefix](client/lost-kept-version-refuses-grant.md)
- [An append on a mount dropped metadata, reverted tags and copied a withdrawn version](client/mount-append-changes-more-than-contents.md)
- [One job's append stored the lines of a killed job](client/mount-append-stores-lines-of-killed-job.md)
- [A mount stored the fragment of a killed job](client/mount-commits-before-last-close.md)
- [A crash of the mount left a renamed directory under two names](client/mount-crash-splits-renamed-directory.md)
- [A descriptor of a replaced file overwrote its replacement](client/mount-descriptor-overwrites-replacement.md)
- [The listing, existence and time of a mounted directory were untrue](client/mount-directories-are-untrue.md)
- [A mount discarded the file of a program that succeeded](client/mount-discards-file-of-successful-program.md)
- [A write to a mount succeeded and was not stored](client/mount-hides-failed-writes.md)
- [A mount published a fragment after a stat, a read or a bind mount](client/mount-loses-holder-with-its-path.md)
- [A mount hid the loss of a stopped worker's file](client/mount-misjudges-sigterm.md)
- [`sendfile` on a mount returned a version cut to the size of another](client/mount-open-gets-wrong-inode.md)
- [After a rename, a mount lost an append whose close had succeeded](client/mount-rename-loses-append.md)
- [A rename on a mount lost keys, tags and the modification time](client/mount-rename-loses-keys-and-times.md)
- [The mount's second design published fragments, lost logs and dated directories wrongly](client/mount-second-design-gaps.md)
- [A mount split a directory that it was renaming, or restored its subdirectories](client/mount-splits-renamed-directory.md)
- [An outage within the timeout ended a large put](client/outage-ends-stream.md)
- [A read refused after a wrong move and another move (one case is open)](client/read-after-wrong-moves.md)
- [Gets failed when 32 processes started on a 10 Mbit/s link](client/read-times-out-despite-progress.md)
- [A recipient was denied a version that had gone since its lookup](client/recipient-denied-a-version-that-is-gone.md)
- [A recipient was refused a renamed file after its undelete](client/recipient-refused-undeleted-copy.md)
- [A resumed upload lost its tags](client/resumed-upload-drops-tags.md)
- [A multipart object with full metadata and a tag could not be rewritten](client/rewrite-refuses-full-metadata.md)
- [A rolling restart failed a slow stream](client/rolling-restart-fails-stream.md)
- [`Put` failed for a section that ends past its file](client/section-reader-past-end.md)
- [Short-lived files counted as renamed](client/short-lived-files-look-renamed.md)
- [`Put` of a slow stream ignored its context](client/slow-stream-ignores-context.md)
- [A slow move to another bucket destroyed a newer version](client/stale-move-destroys-newer-version.md)
- [A stalled entropy device hung every write](client/stalled-entropy-device.md)
- [status called files unreadable because of a superseded version](client/superseded-version-unreadable.md)
- [A read of share format 1 without a witness is delivered](client/unsigned-read-without-witness.md)

## `erasure`

- [A file that was copied into a running store outlasted a confirmed purge](erasure/added-file-outlasts-purge.md)
- [A copy escaped a concurrent purge](erasure/copy-escapes-concurrent-purge.md)
- [The dry run of a purge missed a renamed file](erasure/dry-run-misses-renamed-key.md)
- [A purge left the shares of a second log with the same number](erasure/duplicate-log-number.md)
- [A failed creation of a log blocked every purge until a restart](erasure/failed-log-creation-blocks-purge.md)
- [One full disk blocked every purge](erasure/full-disk-blocks-purge.md)
- [A purge advised to purge a key that held another file](erasure/purge-advises-to-erase-other-contents.md)
- [A purge was confirmed while shares without a key remained](erasure/purge-ignores-unregistered-shares.md)
- [A purge confirmed the erasure while a copy stayed readable](erasure/purge-misses-encoded-copy.md)
- [A purge was confirmed by a search that preceded it](erasure/purge-reuses-earlier-search.md)
- [A recursive purge gave key names to a lab without the read grant](erasure/purge-reveals-names.md)
- [A purge timed out while the servers were about to confirm it](erasure/purge-times-out-before-servers-finish.md)
- [A purge left no `purge` record](erasure/purge-without-audit-record.md)
- [A renewal reset the count of retired disks that decode a file](erasure/renewal-hides-exposed-generation.md)
- [Retired disks with live shares counted as harmless](erasure/retired-disks-undercounted.md)
- [A retired disk that returned during a put counted as harmless](erasure/returned-disk-undercounted.md)
- [A purge after a rollback to the second release leaves quarantined shares](erasure/rollback-keeps-quarantined-shares.md)
- [Standbys kept renewed and moved shares, and could be recorded as destroyed](erasure/standbys-keep-shares.md)
- [A put that died before the upgrade blocked the purges of its bucket](erasure/uncommitted-share-blocks-purges.md)
- [A purge without a match blocked `sync`, and had no audit record](erasure/unmatched-purge-has-no-audit-record.md)
- [Requests used a withdrawn version like a live one](erasure/withdrawn-version-is-used.md)
- [Write errors undid an erasure](erasure/write-errors-undo-erasure.md)

## `gateway`

- [The access log lacked the requests of a killed gateway](gateway/access-log-lacks-running-request.md)
- [Arrow lost the message of a refused range](gateway/arrow-error-message.md)
- [Arrow gets one 412 when it reads a file again in another way](gateway/arrow-header-refused-once.md)
- [Arrow could not read a directory again after an overwrite](gateway/arrow-reread-refused.md)
- [A listing let an open Arrow file join two versions](gateway/arrow-stat-joins-versions.md)
- [bcftools exits with 0 after a failed transfer](gateway/bcftools-ignores-failed-transfer.md)
- [A browser read an old version from its cache](gateway/browser-cache.md)
- [The download guard missed bytes that came from the cache](gateway/cache-hit-hides-range.md)
- [A concurrent write hides an edit from `aws s3 sync`](gateway/concurrent-write-hides-edit.md)
- [A copy in parts onto its own key reverted a change of tags](gateway/copy-in-parts-reverts-tags.md)
- [A copy onto its own key reverted a write, or let `mv` delete the key](gateway/copy-onto-itself.md)
- [A date condition missed a write in the same second](gateway/date-misses-write-in-same-second.md)
- [A burst of downloads exceeded the gateway's memory limit](gateway/download-burst-memory.md)
- [`aws s3 sync` never uploaded an edit made during an upload](gateway/edit-during-upload-missed.md)
- [`mc mv` deleted its source after a refused copy](gateway/failed-copy-looks-successful.md)
- [Peers without credentials could hold all connections of a gateway](gateway/gateway-connections.md)
- [A shutdown ended downloads cleanly, and left them out of the access log](gateway/gateway-shutdown.md)
- [A HEAD before an overwrite made the next download fail](gateway/head-before-overwrite-refuses-download.md)
- [An idle Arrow file returned bytes of a newer version](gateway/idle-arrow-file.md)
- [Idle connections exceeded the gateway's memory limit](gateway/idle-connections-memory.md)
- [A killed gateway confirmed a write behind a proxy](gateway/killed-gateway-confirms-write.md)
- [A late mutation destroyed a newer write](gateway/late-mutation.md)
- [A late PUT undid a confirmed purge](gateway/late-put-undoes-purge.md)
- [An Arrow dataset joined two versions after a pause](gateway/listed-read-joins-versions.md)
- [An Arrow data set returned a prefix of a new version](gateway/listed-size-truncates-read.md)
- [`mc find --metadata` found nothing, and exited with 0](gateway/listing-omits-metadata.md)
- [A malformed lifecycle filter expired the whole bucket](gateway/malformed-settings-applied.md)
- [A round trip garbled non-ASCII metadata](gateway/metadata-round-trip.md)
- [A multipart copy lost rclone's MD5](gateway/multipart-copy-drops-md5.md)
- [A multipart copy stored a mix or a prefix of its source](gateway/multipart-copy-joins-versions.md)
- [A large object had no MD5](gateway/multipart-upload-without-md5.md)
- [`If-Modified-Since` kept a destroyed version](gateway/not-modified-after-promotion.md)
- [After one listing, every new range got 412](gateway/old-listing-refuses-range.md)
- [An open file returns a newer version in its second pass](gateway/open-file-continues-after-new-read.md)
- [`partNumber` read another part than GetObjectAttributes listed](gateway/part-numbers.md)
- [A queued move stored a prefix of a newer version](gateway/queued-move-truncates.md)
- [A range joined two versions after a long pause](gateway/range-after-long-pause.md)
- [A download in ranges joined two versions](gateway/ranges-join-versions.md)
- [A recipient's gateway ignored the CORS rules](gateway/recipient-ignores-cors.md)
- [An idle Arrow file joined two versions after a second HEAD, or if it was small](gateway/reopened-file-joins-versions.md)
- [A repeated access key kept its rights if one entry had an error](gateway/repeated-access-key.md)
- [A repeated PUT postponed the expiry of its key](gateway/repeated-put-postpones-expiry.md)
- [A retransmitted S3 request destroyed a newer write](gateway/retransmitted-s3-request.md)
- [One thread's retry let another join two versions](gateway/retry-ends-other-threads-read.md)
- [samtools had no keys after a sign-in](gateway/role-leaves-htslib-without-keys.md)
- [`s5cmd mv` onto the same key deleted it](gateway/s5cmd-move-onto-itself.md)
- [Behind a proxy, a second late attempt replaced a newer write](gateway/second-late-attempt-replaces-write.md)
- [A copy onto itself undid a change of tags](gateway/self-copy-reverts-tags.md)
- [A move onto itself with new metadata deleted the object](gateway/self-move-with-metadata.md)
- [A logout token signed in](gateway/sign-in-accepts-logout-token.md)
- [With a slow clock, every retry of a PUT gets 503](gateway/slow-clock-put-refused-on-every-retry.md)
- [The search for an Arrow process exceeded Arrow's timeout](gateway/slow-process-lookup.md)
- [rclone and s3cmd got the MD5 of earlier contents](gateway/stale-md5.md)
- [Shortcuts acknowledged a write without its guarantees](gateway/success-without-a-write.md)
- [A request for the last bytes got 412 for a day](gateway/suffix-range-refused.md)
- [An unverified e-mail address selected another person's files](gateway/unverified-email.md)
- [A multipart upload kept the MD5 of other contents](gateway/unverified-multipart-md5.md)
- [A version marker revealed keys outside the prefixes of a key pair](gateway/version-marker-reveals-key.md)
- [Waiting requests took a gateway beyond its memory limit](gateway/waiting-requests-memory.md)
- [A gateway that may not read the destination completed a copy of two versions](gateway/write-only-gateway-joins-versions.md)
- [`--no-overwrite` was refused with only the write grant](gateway/write-only-no-overwrite.md)
- [A write-only client could not complete its own upload](gateway/write-only-upload-evicted.md)

## `operations`

- [apply-config reported running servers as silent](operations/apply-config-skips-running-servers.md)
- [can-stop ignored full disks, scrub findings and new files](operations/can-stop-too-optimistic.md)
- [Four commands overlooked machines that hold no slot](operations/commands-skip-standbys.md)
- [Two operators both passed the check of a maintenance](operations/concurrent-maintenance.md)
- [Two runs of coset-luks rebind destroyed a volume](operations/concurrent-rebind.md)
- [A corrected `replace-server` stopped a serving spare](operations/corrected-replacement-stops-spare.md)
- [The dashboard showed unknown servers as down](operations/dashboard-shows-unknown-as-down.md)
- [`coset-deploy install` ignored files that it could not read](operations/deploy-ignores-unreadable-files.md)
- [`coset-deploy` could install the bootstrap marker twice](operations/deploy-keeps-bootstrap-marker.md)
- [`doctor` did not name a server that missed the upgrade](operations/doctor-omits-earlier-release.md)
- [A drain was refused just after an election](operations/drain-refused-after-election.md)
- [A dry run accepted a configuration that apply-config refused](operations/dry-run-accepts-refused-configuration.md)
- [status was healthy while full disks refused ordinary files](operations/healthy-with-full-disks.md)
- [A refused configuration spread and stopped the catalog](operations/refused-configuration-spreads.md)
- [replace-server dropped the inventory's listen and metrics addresses](operations/replacement-drops-addresses.md)
- [A restore or recovery with replacements at new addresses never served](operations/replacements-at-new-addresses.md)
- [`status`, `can-stop` and the dashboard ignored spares](operations/reports-ignore-spares.md)
- [A rolling restart lowered the rank of files](operations/rolling-restart-lowers-rank.md)
- [One --allow-shared-hosts turned the host check off for ever](operations/shared-hosts-flag-persists.md)
- [wait-healthy passed while servers were down](operations/wait-healthy-ignores-empty-placements.md)

## `repair`

- [A full cluster ignored added groups](repair/added-group-unused-when-full.md)
- [A blocked move alternated between two targets](repair/blocked-move-alternates-targets.md)
- [A rebuild's bursts doubled the read p99 on a host with many servers](repair/bursts-on-a-shared-host.md)
- [A change of coordinator started a move to a group without room](repair/coordinator-change-forgets-space.md)
- [A dead group never moved while 2 servers of another group were down](repair/dead-group-never-moves.md)
- [A drain accepted a full group as its receiver](repair/drain-accepts-full-receiver.md)
- [Drains and renewals waited for a scrub interval](repair/drain-and-renewal-wait-for-scrub.md)
- [A drain was accepted with the room that a rebuild needed](repair/drain-ignores-begun-moves.md)
- [A drain waited for a server with a failed disk](repair/drain-waits-for-failed-disk.md)
- [A move in two zones left a target that had room](repair/faster-target-counts-shares-twice.md)
- [A scrub finding returned after `admin check`](repair/finding-returns-after-admin-check.md)
- [A slot's holder was chosen without regard to room or completeness](repair/holder-chosen-without-room-or-check.md)
- [Repair almost stopped on a host without free cores](repair/host-without-free-cores.md)
- [An isolated coordinator in the leader's group stopped that group's repair](repair/isolated-coordinator-beside-leader.md)
- [Two liars got three right shares quarantined](repair/key-blocks-frame-right-shares.md)
- [The masked values of a global job exceeded the limit of a message](repair/masked-values-exceed-a-message.md)
- [A server that missed a ledger update kept an ended finding for hours](repair/missed-ledger-update-keeps-finding.md)
- [A move did not return to a full source](repair/move-does-not-return-to-full-source.md)
- [A move did not return from a full target to its source](repair/move-does-not-return.md)
- [A scrub during a move was reported as complete](repair/move-fakes-complete-scrub.md)
- [A move to a group that became full never ended](repair/move-to-full-group.md)
- [Moves and puts kept returning to nearly full groups](repair/nearly-full-groups.md)
- [An `operate` grant could pause repair for ever](repair/operator-pauses-repair.md)
- [Findings stayed for minutes after their cause had ended](repair/pass-delays-rechecks.md)
- [A move fills one group and stalls beside an empty one](repair/placement-fits-no-single-group.md)
- [The planner chose a wiped source, or a group with one full disk](repair/planner-misjudges-room.md)
- [A probe added shares of different generations](repair/probe-adds-generations.md)
- [Rebalancing took a share from healthy files](repair/rebalance-onto-one-small-disk.md)
- [A rebuild stalled although its zone had room in total](repair/rebuild-does-not-split-placement.md)
- [A server of a removed group crashed while it compared moved shares](repair/removed-group-crashes-its-server.md)
- [A full server kept only obsolete shares after a renewal](repair/renewal-strands-full-server.md)
- [An administrator's `repair limit` removed the end of an operator's pause](repair/repair-limit-extends-pause.md)
- [Repair onto full disks sent without end](repair/repair-onto-full-disks.md)
- [A replacement could supersede renewed rows that had been verified meanwhile](repair/replacement-of-verified-rows.md)
- [A healthy coordinator left its role after a callback](repair/reporting-coordinator-leaves-role.md)
- [`admin scrub` left no audit record](repair/scrub-without-audit-record.md)
- [A running group stayed down](repair/silent-group.md)
- [One slow machine set the rate of a whole rebuild](repair/slow-machine-sets-the-rate.md)
- [A small memory_limit stopped the rebuild of a group](repair/small-memory-limit.md)
- [A drain that relied on a split did not end](repair/split-overfills-fullest-disk.md)
- [A restore or a concurrent command brought back a pause of repair](repair/stale-repair-settings.md)
- [Shares on a standby were unusable](repair/standby-shares-are-unusable.md)
- [A link's window overfilled a slow link at its start, and sometimes never filled a fast one](repair/startup-overfills-slow-link.md)
- [A server behind an inbound firewall reported itself up](repair/unreachable-server-counts-as-up.md)

## `restore`

- [A backup from an abandoned history erased a locked version](restore/abandoned-backup-erases-locked-version.md)
- [A restore after a drain and a renewal never found the files](restore/adoption-hides-moved-shares.md)
- [A mutation of a blocked bucket waited for its whole timeout](restore/blocked-mutation-waits.md)
- [A read of a blocked bucket waited for its whole timeout](restore/blocked-read-waits.md)
- [A delete or a renewal after a restore destroyed files of a newer backup](restore/delete-after-restore-destroys-newer-backup.md)
- [A server rewrote a delete mark that it already had](restore/delete-mark-is-rewritten.md)
- [A restore could miss a delete whose marks were on lost disks](restore/delete-marks-on-lost-disks.md)
- [A blocked bucket acknowledged the delete of a lost version](restore/delete-of-lost-version.md)
- [`status` said healthy while a restore blocked a bucket](restore/healthy-with-blocked-buckets.md)
- [Uninstalled groups stopped locked writes and restores, and a restore could miss a lock](restore/keepers-ignore-arbiters.md)
- [A lost version could be locked, and then not deleted](restore/lost-version-can-be-locked.md)
- [A restore reverted the delete of a file that was written during the backup](restore/put-beside-backup-leaves-no-mark.md)
- [A restore reverted a repeated delete without an error](restore/repeated-delete-leaves-no-mark.md)
- [A restore blocked an unchanged bucket, and blamed the voters](restore/restore-blocks-unchanged-bucket.md)
- [A restore deleted a key whose encoded copy was only overwritten](restore/restore-deletes-overwritten-copy.md)
- [A restore lost a renamed file whose old name had a logged version](restore/restore-displaces-renamed-file.md)
- [A restore dropped the first lock of a version from before release 0.5.0](restore/restore-drops-first-lock-of-old-version.md)
- [A restore before the end of the upgrade returned old contents](restore/restore-during-upgrade.md)
- [A restore forgot a disk that had joined and left after its backup](restore/restore-forgets-retired-disk.md)
- [A restore left a file that was encoded again under neither name](restore/restore-loses-encoded-move.md)
- [A restore left a renamed file under neither name](restore/restore-loses-renamed-file.md)
- [A restore lost the tags of a version that was retagged or moved](restore/restore-loses-tags.md)
- [The restore's commands omitted steps and losses](restore/restore-procedure.md)
- [A restored catalog refused the current configuration](restore/restore-refuses-current-configuration.md)
- [A restore put locked versions in the order of their locks](restore/restore-reorders-locked-versions.md)
- [A restored catalog returned old contents, and expired what a newer backup holds](restore/restore-returns-old-contents.md)
- [A restore reused numbers that servers, labs and exports remember](restore/restore-reuses-numbers.md)
- [A restore reverted a delete without an error](restore/restore-reverts-delete.md)
- [A restore made a deleted locked version current](restore/restore-revives-locked-version.md)
- [A restore revived the default retention of a deleted bucket](restore/restore-revives-retention-of-deleted-bucket.md)
- [A restore revived a locked version, or lost a renamed file, that its own write had rewritten](restore/restore-revives-rewritten-locked-version.md)
- [A restore never rebuilt a segment that was split between two groups](restore/restore-split-segment.md)
- [A restored upload completed without its shares](restore/restored-upload-completes-without-parts.md)
- [A restored catalog lost the voters whose slots spares had held](restore/restored-voters-held-by-spares.md)
- [A second restore removed the marker of a confirmed purge](restore/second-restore-removes-purge-marker.md)
- [One standby kept `list-unreadable` from calling any key lost](restore/standby-hides-lost-keys.md)
- [A third restore within 12 days could lower the placement IDs](restore/third-restore-lowers-placement-ids.md)
- [A restore reverted a recursive delete that followed an unknown outcome](restore/unacknowledged-delete-leaves-no-mark.md)
- [One voter wrote the backup unconfirmed](restore/unconfirmed-backup.md)
- [Uninstalled groups stopped every takeover](restore/uninstalled-groups-block-takeover.md)
- [An upgrade after a recovery and a rollback left no catalog](restore/upgrade-after-recovery-and-rollback.md)

## `store`

- [`coset-luks attach` erased a volume with a damaged superblock](store/attach-formats-damaged-volume.md)
- [A cold range cost each server two or three requests to its disk](store/cold-range-costs-two-reads.md)
- [A flipped bit in the stored configuration kept a server from starting](store/damaged-stored-configuration.md)
- [Clients used up the voters' file descriptors](store/descriptor-exhaustion.md)
- [Overloaded disks completed three quarters of the reads that they could](store/overloaded-disks-lose-goodput.md)
- [A permission error erased intact shares](store/permission-error-erases-shares.md)
- [Status called readable files unreadable](store/read-only-disks-reported-unreadable.md)
- [Repair overloaded busy disks, and reads were refused](store/repair-overloads-busy-disks.md)
- [The scrub of a damaged store took over 3 minutes](store/slow-scrub-of-damaged-store.md)
- [The store claimed shares that it had lost](store/store-claims-lost-shares.md)
- [A store was tied to no cluster, catalog or directory](store/store-without-owner.md)

## `tests`

- [The audit flagged a late probe's durations](tests/audit-flags-late-probe.md)
- [`make audit` failed on one mutant for the wrong reason](tests/audit-stops-before-its-scan.md)
- [The fault campaign probed segments with other segments' lengths](tests/campaign-probes-wrong-lengths.md)
- [A test's cluster could start before its followers served](tests/cluster-starts-before-its-followers.md)
- [Three tests that were listed as flaky](tests/flaky-tests.md)
- [A test of a lying follower panicked in its setup](tests/lying-follower-test-starts-early.md)
- [The mutation `map-of-one-server` removed no safeguard](tests/map-mutation-removed-nothing.md)
- [The simulated operator recovered the catalog with too few servers](tests/simulated-operator-recovers-with-too-few.md)
- [`make faults` did not detect `restart-gate`](tests/stale-quorum-fault-replaces-voters.md)
- [`make audit` ran into its timeout of 2 hours](tests/stall-watchers-stop-tests.md)
- [A test of lying servers did not run under the race detector](tests/three-liars-skipped-race.md)
- [`make simulate` did not detect `holders-outside-placement`](tests/undetected-mutation.md)
