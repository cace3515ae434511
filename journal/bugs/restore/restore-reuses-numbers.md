# A restore reused numbers that servers, labs and exports remember

**Found by** the restore tester (a model). After a restore, `audit-log --after` skipped records, running servers ignored certificate renewals, and a server of
a group that was added after the backup skipped deletions, so a confirmed purge left its share.

**Cause.** `finishRestore` skipped only some counters. This is all state of the catalog that is also remembered elsewhere:

| State | Remembered by | After a restore or a lossy recovery |
|---|---|---|
| Map version, upload epoch, index sequence | Every process, descriptors, surveys | Skip to the wall clock in ns. **Fixed:** the least gap was 18 minutes of it, so a later restore of an older backup could go back. It is 4 s. |
| Dead-log cursor, tombstones | Servers' disks | Skips, which causes a full sweep. **Fixed:** also for a group that the backup lacks. A backup from before the upgrade keeps its statements. |
| Audit sequence | Exports | **Fixed:** skips to the wall clock in µs, which stays below 2^53. The search by time, the trim and the unexported count know the gaps. |
| Certificate epoch | Every process | **Fixed:** skips. |
| Published certificates | The CA's directory | **Fixed:** the restore's steps publish them again. The catalog has no other source. |
| Surveys of placements | Coordinators | **Fixed:** they restart when the map's restore epoch changes. Before, only a lower last sequence did that (by reading). |
| Placement ID | Cached maps, comparisons | Skips by 2^20 or to the wall clock in s. Two restores within seconds can repeat one; an erasure still needs a verified share at the successor. |
| Request IDs and results | Clients that retry | Their epochs are closed. |
| Version IDs | Labs | Random, so not reused. |
| Configuration serial, revocations | Every process | The leader applies its newer copy. |
| Lineage, catalog origin | Every process, stores | Signed anew with a higher index; unchanged. |
| Retired disks | Operators' records | Not recoverable. **Fixed:** the list and the purge record [say so](restore-procedure.md). |
| Purge markers, bucket settings, quotas, group states | Operators' records | Lost commits, which the administrator accepts and repeats. `undelete --as-of` answers from the accepted history. |

**Cost.** Catalog format 4. Audit sequences have 16 digits after a restore.

**Tests.** `TestRestoreSkipsAuditSequenceAndCertificateEpoch`, `TestDeadLogOfGroupThatTheBackupLacksHasAGap`, `TestLaterRestoreOfOlderBackupHasHigherEpochs`.
The restart of the surveys has no test of its own.
