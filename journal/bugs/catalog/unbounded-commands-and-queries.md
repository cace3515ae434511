# Counts that a lab controls made single commands and queries long

**Found by** reading every scan of the catalog, after [one purge had stopped it](purge-stops-catalog.md).

| Work | Read before | Now |
|---|---|---|
| Deletion of a bucket | 100,000 uploads, all streams and 200,000 grants | 1,000 of each per request. The refusal has `IsUnfinished`, at which the client repeats it. |
| Creation of a bucket | Every purge marker of its predecessor | A stored count |
| Creation of a grant, and its checks | Every grant of the recipient that expired within a day | At most 10,000; more are refused |
| A tick | 2,000 references for each of 256 tasks, and 1,000 names for each segment | It ends after 10,000 references and names |
| A delete of 1,000 locked keys | All sources of each, for the lock log | 10,000; ticks log the other versions |
| Deletes of the newest versions | All deleted ones, for each | The voter compacts their range |
| Last page of a purge | Every task of the next day | Only in a catalog from before format 4 |
| A recipient's evidence | All sources of 2,000 earlier versions | One list |
| Segments of a bucket | Any number of delete markers | 10,000 per page |
| Continued listing of versions | Every newer entry of the key | At most 30,000; more are refused |
| Superseded segments | 1,000 references for each of 131,072 tasks | Each list once, and 524,288 reads |
| Renewal of a certificate that has lost `admin` | Every bucket, and the grants of those that it has lost | 10,000; ticks continue, and a stored record keeps the remaining grants out of force |
| Completion of a modified client | 10,000 parts of 32,768 pieces each | 1,048,576 pieces; more are refused at their registration |
| A restore's merge of a multipart version | The key's whole history, up to four times | Nothing, unless the backup has the version's last source |
| Retired disks | All; above 8 MiB every purge failed | 4,096 per page |

Commands change only from format 6 on.

**Cost.** An interrupted deletion of a bucket has aborted some uploads and revoked some grants. A client of 0.5.0 gets exit code 4 for each step, and must repeat the command.

**Remains.**
- The pieces that an upload had before format 6 do not count toward its limit.
- A restore reads every bucket, and its merge of a multipart version whose upload the backup has reads that key's history.
- A late request reads one tombstone for each length of a purged key, at most 1,025, for each of its keys.
- A recipient's request for 4,096 sources reads up to 1,000 names of each.

**Test.** `TestWorkIsBounded...`, `TestUploadRefusesPiecesBeyondItsLimit`, `TestListingOfVersionsRefusesAfterManyNewEntries`, `TestDeletesOfNewestVersionsRequestCompaction`.
