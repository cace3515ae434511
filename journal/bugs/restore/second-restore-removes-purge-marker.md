# A second restore removed the marker of a confirmed purge

**Found by** a tester (a model).

**Symptom.** A file was stored, locked, released and purged between two backups. After the restore of the first and then the second, `sync` uploaded it again.

**Cause.** The first restore logged the version again. The second inserted it, which removed the marker, and then destroyed it.

**Fix.** An insertion keeps a marker that is newer than the version, unless the version is still locked, which cancels the purge.

**Cost.** One read for each inserted version.

**What remains.** A backup from before the purge has no marker, so the purge must be repeated.

**Test.** `TestSecondRestoreKeepsThePurgeMarkerOfItsBackup`.
