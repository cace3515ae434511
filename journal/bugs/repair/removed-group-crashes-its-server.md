# A server of a removed group crashed while it compared moved shares

**Found by** a test of restores in `internal/catalog/backup`, once, before the release.

**Symptom.** A nil dereference in the assignment of a job's roles.

**Cause.** The assignment looked up the zone of the job's first member, whose group the configuration no longer had.

**Fix.** `AssignRoles` refuses a plan with any such member.

**Test.** `TestMemberOfRemovedGroupGetsNoRoles`.
