# A purge advised to purge a key that held another file

**Found by** a tester of access (a model), before the release.

**Symptom.** After `cp patient-17 latest` and a put of another file at `latest`, the purge of `patient-17` said that `latest` is a copy, and to purge that too. That would have erased the other file.

**Cause.** References are by version, but the purge reported only their keys.

**Fix.** A key with a version or an upload that does not use the sources is reported in `HolderVersions`, with the version to remove, and no longer in `Holders`.

**Test.** `TestPurgeDoesNotAdviseToPurgeOtherContents`.
