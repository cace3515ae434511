# A date condition missed a write in the same second

**Found by** the gateway's developer and the third client tester (models).

**Symptom.** `If-Modified-Since` got 304 for a replaced version. `If-Unmodified-Since`, its form for a copy's source, and a delete's time condition passed. A version could also be dated before the delete marker that it replaced, so `rclone --s3-version-at` omitted its key.

**Cause.** An HTTP date has whole seconds, and the catalog limited a date only by a current version.

**Fix.** The catalog marks a version that shares its second with another change of its key: an overwrite, a delete, an undelete or a promotion. Its own date then counts as outdated. A delete marker limits a date too. `If-Range` never accepted a date. Answering every equal date with 200 would end all caching by date, and moving a date to the next second would put it in the future.

**Cost.** A marked version never gets 304 for its own date, and gets 412 for `If-Unmodified-Since` with it, unless the request has its ETag or version ID. Format 4 has one more field per marked version and per bucket. Earlier versions have no mark.

**Test.** `TestDateDetectsWriteInSameSecond` and `TestVersionIsDatedAfterDeleteMarker`.
