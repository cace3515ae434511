# The restore's commands omitted steps and losses

**Found by** the restore tester and the operator tester (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `restore-catalog --confirm FILE FILE` replaced the backup | The paths were not compared | Exit code 2 if both name one file | `TestRestoreAfterTheLossOfEveryVoter` |
| A drain after a restore waited for ever | It counted the protected shares as moved ones | It names `release-lost-shares`, which now starts a sweep. Ignoring those shares would let drains destroy a newer backup's files | `TestDrainAfterRestoreEndsWithTheRelease` |
| A lab whose certificate was replaced after the backup was locked out | Published certificates are only in the catalog | The steps include `publish-certificates`, and the bucket settings | `TestRestoreAfterTheLossOfEveryVoter` |
| `retired-disks` said that no disk had left | A disk that joined and left after the backup is recorded nowhere else | The list and the purge record state the gap and its start | `TestRestoreBlocksReadsAndPurgesOfBucketWithLostCommits` |

**Cost.** None.
