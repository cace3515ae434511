# The write grant erased the tags of kept versions

**Found by** a model that compared the manual with the Go API.

**Symptom.** A writer could remove the tags of every kept version, by which a withdrawal finds them. The manual promises that it destroys nothing there.

**Cause.** `SetTags` did not count the erasure of the old tags as a destruction.

**Fix.** In format 6, replacing existing tags of a kept version goes through `CheckDestruction`. The gateway asks its key pair for `admin`.

**Cost and what remains.** The tags of a current version stay changeable with the write grant, also in a write-once bucket, as in S3. So a writer can still undelete a version and then retag it; both are in the audit log. Closing that needs a history of tags.

**Tests.** `TestOnlyAdministratorReplacesTheTagsOfAKeptVersion`.
