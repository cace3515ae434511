# A destroyed delete marker misled `undelete`

**Found by** a tester of the library (a model). The wrong version was found during the fix.

**Symptom.** After a put, two S3 deletes and `rm --version` of the older marker, `undelete` exited with 3, although no version was destroyed.
Conversely, it restored an older version if the deleted one was destroyed together with its marker, between two other markers.

**Cause.** It took any gap between a version and the next marker for a destroyed version, and asked the catalog only about the instant before each other marker.

**Fix.** It asks whether a destroyed version was current at any time between the kept version and the newest marker. An unfinished purge of the key counts as one.

**Cost.** One more query for a key with a gap or several markers. `undelete` needs `--as-of` if a version was written and destroyed between two deletes.

**Open.** A gap that began before catalog format 4 still counts as a destroyed version. The audit log has no record of a version that a delete destroyed in a suspended
bucket, nor the IDs of new markers, and voters of the third release do not answer the query. To trust that answer would restore a wrong version.

**Tests.** `TestUndeleteAfterADestroyedDeleteMarker`, `TestDestroyedDeleteMarkerHidesNoDestroyedVersion`
