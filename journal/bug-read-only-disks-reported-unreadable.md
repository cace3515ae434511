# Status called readable files unreadable

**Found by** the core tester (a model). With a group down and 4 read-only disks in another, the margin was -1 while `get` worked.

**Cause.** A server with a failed disk serves reads but answers no probe, and the margin counted its shares as certainly lost.

**Fix.** They count as uncertain, so the margin is unknown.

**Cost.** None. `admin list-unreadable` still lists such a key, since it goes by probes. **Test.** `TestFilesOnReadOnlyDisksAreNotCalledUnreadable`.
