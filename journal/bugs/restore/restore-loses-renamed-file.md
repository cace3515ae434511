# A restore left a renamed file under neither name

**Found by** a tester of access (a model), before the release.

**Symptom.** A file was stored, the catalog was backed up, and the file was renamed. After the retention and a restore, the old name was lost and the new one absent, although no share of the data was erased.

**Cause.** The old head holds the manifest, and died with its retention. The backup does not know the new head.

**Fix.** The head of a moved version lives as long as its sources, unless its key is purged within the retention. The restore gives the old name.

**Cost.** Each rename keeps one head, for which no quota is charged, and at most 1,000 per file. That head still has the metadata that a move has replaced.
A copy that is followed by a delete, as in S3, [was fixed later](restore-loses-encoded-move.md).

**Test.** `TestMovedHeadsLiveAsLongAsTheirSources`.
