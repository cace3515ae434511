# A permission error erased intact shares

**Found by** the disk tester (a model). After `chmod 0` on the logs and share files, all 75 servers unlinked them within 35 s.

**Cause.** `isDeviceError` listed the errors that are no damage, so `EACCES` was damage. The scan of a log also took any error of a
block's read, `EMFILE` too, for a bad block. A file that a lookup had not found was zeroed or unlinked by its name, also after it had returned.

**Fix.** Only `EIO`, `EBADMSG`, `EILSEQ`, `EUCLEAN` and `ENODATA` are damage. Another error of the device fails the start, or the disk until that
file opens again. An absent file loses its entries, but is neither created, changed nor removed (`absent.go`). On its return it is indexed again, and
a purge is not confirmed until then. Rejected: renaming unreadable files, which would keep bytes that a purge must erase.

**Cost.** One inaccessible file takes its server down until the operator corrects it. An erasure has one more `stat` per file. No format change.
A file that is absent across a restart, and returns later, is indexed at the start after that, and [no purge is confirmed](../erasure/added-file-outlasts-purge.md) until then.

**Tests.** `access_test.go` and `TestSearchAccessErrors` in the store, and `TestAccessErrorsOnAllServersEraseNothing`.
`TestUnreadableShareIsDroppedOnlyWhileTheDiskWorks` required the erasure for `EACCES`; `TestOnlyMediaErrorsEraseShares` replaces that case.

## What destroys a share, and on what evidence

`TestOnlyEraseDestroysIntactShares` lists the calls. The store never truncates a file.

| Place | Destroys | Evidence |
|---|---|---|
| `Erase`, dead | Every copy | Two voters of the store's own catalog state a record of the death |
| `Erase`, moved | Every copy | The same for the move, and the successor has an equal, verified share |
| `Erase`, released | A quarantined copy | Seven days or a full disk, and a new statement of two voters |
| `loadDirectory`, `loadLog`, `loadShareFiles`, `adoptFile` | Copies of a dead segment | A tombstone with a valid checksum |
| `dropIfDamaged`, `moveRecords`, `Restore`, `quarantineShares` | One share | A wrong fingerprint, a short file, or a media error on two reads while the probe works |
| `checkLogLength`, `DropMissing` | The remains of a truncated share | A successful `stat`, or a media error of it. For an absent file, only the entries go. |
| `findReferencedFiles` | The record of a large share | Its file is not in the directory. The file has a trailer. |
| `loadLog` | Bytes outside valid records, and torn records | They were read without an error, and fail their checksum or fingerprints |
| `zeroGaps` | Bytes outside live records | The same scan as for a rewrite of the log |
| `searchNextLog` | A share file | No log has its record, and its trailer is invalid or gives a media error |
| `moveRecords`, `removeLog`, `quarantineShares`, `replaceRecord`, `Restore`, `loadLog`, `loadShareFiles` | A redundant copy | The other copy is durable |
| `finishStaging`, `writeQuarantineFile`, `writeBatch`, `incomplete-*` at start | An unfinished write | It was never acknowledged |
| `discardIndex`, summaries, tombstones, `state-*` | No share | Damage. `EACCES` or `EMFILE` on the first three fails the start. |
