# Status called readable files unreadable

**Found by** the core tester (a model). With a group down and 4 read-only disks in another, the margin was -1 while `get` worked.

**Cause.** A server with a failed disk serves reads but answers no probe, and the margin counted its shares as certainly lost.

**Fix.** They count as uncertain, so the margin is unknown. `admin list-unreadable`, which also listed such keys, sets `AcceptsFailedDisk` in its probes. The server then answers with the shares whose key block it can read.

**Cost.** One optional field in the probe. A server of an earlier release ignores it, and still counts as silent. **Test.** `TestFilesOnReadOnlyDisksAreNotCalledUnreadable`.
