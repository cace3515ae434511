# A permission or descriptor error could discard a voter's database

**Found by** the testers (models): voters set intact databases aside when clients used up the descriptors. The fault campaign once saw Pebble's `Close` panic.

**Cause.** An error without an errno counts as damage, and Pebble and the state machine do not always pass the errno on. The panic, for a leaked table reference, was caught only if damage was the first cause of the stop.

**Fix.** The database's file system reports every failed open, stat and read itself, before anything can drop the errno. A lack of descriptors suspends the member, as a full disk does. Another errno ends the server. A server
that may not open `catalog-lineage` no longer starts as if it had none. The panic of `Close` is always an error. What leaks the reference is still unknown.

These are all the places that discard a database:

| Place | Action | Evidence |
|---|---|---|
| `probeMembers` | Delete | A quorum's worth of servers has applied the removal, and the successors survive a group plus 2 or invite this server |
| `yieldToInvitationLocked` | Delete | A confirmed voter invites, and the member has no state or lacks entries that it had acknowledged |
| `runMonitor`, `openStoredNode` | Delete | The member has never installed a snapshot; the database opened and has no applied entry |
| `probeMembers`, `checkNotFencedLocked`, `yieldToInvitationLocked` | Move to `catalog-fenced` | A later recovery, from a quorum's reports or a verified lineage |
| `checkRead` | Move to `catalog-damaged` | EIO or EBADMSG |
| `open`, `loadState`, `runScrubber`, `hashState`, Pebble's `DataCorruption` | The same | A wrong checksum, an invalid record, a missing file or a gap in the applied entries, with no other errno before it |
| `compareDigestsLocked`, `classifyApplyError` | The same | The other voters have another hash, or a quorum has applied an entry that fails here |

**Cost.** A transient error other than those of descriptors, such as ENOMEM in a read, now ends the server instead of one request.

**Tests.** `TestDescriptorErrorWhileApplyingSuspendsTheMember` and `TestLeakedTableReferenceIsAnErrorOfClose`. `TestPermissionAndDescriptorErrorsDiscardNoDatabase`
covers each open and stat of a start, and passed before the fix too.
