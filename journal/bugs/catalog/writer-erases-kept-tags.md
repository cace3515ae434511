# The write grant erased the tags of kept versions

**Found by** a model that compared the manual with the Go API.

**Symptom.** A writer could remove the tags of every kept version, by which a withdrawal finds them. The manual promises that it destroys nothing there.

**Cause.** `SetTags` did not count the erasure of the old tags as a destruction.

**Fix.** In format 6, replacing existing tags of a kept version goes through `CheckDestruction`. The gateway asks its key pair for `admin`.
A writer could still undelete the version and then retag it. So an undelete without the admin grant marks the tags, and they keep their protection until its alias expires or an administrator replaces them.

**Cost and what remains.** The tags of a current version stay changeable with the write grant, also in a write-once bucket, as in S3. After its own undelete, a writer retags a copy of the version instead.

**Tests.** `TestOnlyAdministratorReplacesTheTagsOfAKeptVersion`, `TestWriterCannotEraseTheTagsOfAKeptVersionByItsUndelete`.
