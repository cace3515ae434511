# `undelete` restored the wrong version, or hid that the right one was gone

**Found by** the lab tester and the history tester (models).

| How it showed | Cause | Fix |
|---|---|---|
| After `rm --version` of the latest entry, `--as-of` restored an older version | The promoted version lost the time of its replacement | The catalog records the periods of destroyed entries, and the command asks for them |
| `-r --as-of` exited with 0 although a key's oldest version was destroyed | Such a key looked as if it was created later | The same, also per directory, so keys without any entry count |
| `undelete KEY` restored a version from before the deleted one | It took the first kept version | That version must have been replaced by the delete |
| A time from `ls --versions` selected the version before | The listing cut it to a second | `ls --versions`, `stat` and `undelete` print nanoseconds |
| Concurrent writes had times out of order | The leader reads its clock before it orders a command | A new entry is at least 1 ns later than the key's others. For stored entries, the order of the listing decides |
| A key that was written and deleted after the listing was restored | Any delete marker met the condition | The request names the latest entry by ID and time |
| One changed key stopped `-r` | The first error cancelled the rest | The key is named, and the command goes on |
| By reading: a second undelete dropped the times of those before format 3 | An alias had one time | It keeps them all |
| By reading: an undelete of the current version ignored its conditions | It returned before the check | It checks them |

**Rejected.** An alias for each promotion would show S3 clients an entry that Amazon S3 does not have. Reading a whole-second time as the end of that second would restore
a mistake that was made within it.

**Cost.** Catalog format 4 has the table `h`: a record for each key, and for up to 9 of its directories, that has lost a version to `rm --version` or to a write
while versioning was suspended. They stay until the bucket is deleted. A purge writes only those of the directories. Beyond 32 periods the nearest are joined, which can
make the command exit with 3 for a kept version. Each restored key takes one more query. `ls --versions` and `stat` print longer times. After a leader's clock was ahead, the
keys of a versioned bucket that it wrote keep later times until the clock has caught up.

**Before format 4.** For such a time, each voter replays the audit log of the keys that have lost a version. It reads the log twice for the first query, which is refused until then,
and keeps those keys in memory. It then looks for the replayed version in the state, because a write to a suspended bucket leaves no record of what it destroys, as the fourth catalog tester (a model) found.
If the log no longer reaches back to that time, the command exits with 3. Until the upgrade is ended, the catalog does not order times or check the latest entry,
and with voters of an earlier release the command waits 3 s and trusts the listing.

**Tests.** `TestUndeleteRefusesVersionDestroyedBeforeFormat4`, `TestAuditHistoryHasPromotionsBeforeFormat4`,
`TestUndeleteRestoresTheRightVersionOrRefuses`, `TestSelectVersionFollowsTheListingOrder`, `TestVersionTimesIncreaseWhileTheClockGoesBack`,
`TestAliasKeepsTheTimesOfFormat2Undeletes`, `TestUndeleteOfTheCurrentVersionChecksItsCondition`, `TestJoinedPeriodsStillCoverEveryDestroyedVersion`.
