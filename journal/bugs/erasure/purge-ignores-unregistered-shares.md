# A purge was confirmed while shares without a key remained

**Found by** the restore tester (a model). After a restore, `rm --purge` exited with 0 and left the shares of a newer version, also after `release-lost-shares`, and those
of a version that had moved after the backup. Failed uploads and servers behind a gap of their dead log were documented exceptions.

**Cause.** A server checked only the segments that the catalog named. The death of a restored segment went only to its recorded groups, and a release started no sweep.

**Fix.** An unregistered share names its bucket but no key, so a server confirms no purge in that bucket while it holds one: protected, quarantined, uncommitted or
incomplete. An upload that is written or renewed after the purge's request is running, and exempt. A refusal and a release start a sweep. The death of a segment
from before a restore goes to every group. `release-lost-shares` covers all closed epochs, and so the quarantine.

**Rejected.** Erasing those shares at the purge: a lab's write grant would destroy what a newer backup needs, or the last copies after an undetected rollback.

**Cost.** A purge waits up to the abandon timeout (150 s) after a client has crashed during an upload to that bucket, and for a restarted server's first sweep. A quarantined share needs an administrator, or 7 days; before
the upgrade has ended only the latter helps. A deletion of a restored segment writes one statement per group. A server of an earlier release still confirms as before.

**Tests.** `TestRestoreBlocksReadsAndPurgesOfBucketWithLostCommits` searches the disks' bytes. `TestPurgeWaitsForFailedUploadButNotForRunningOne`,
`TestPurgeWaitsForUncommittedAndQuarantinedShares`, `TestDeathOfRestoredSegmentReachesEveryGroup`.
