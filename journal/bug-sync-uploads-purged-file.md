# `sync` uploaded a key whose purge had found nothing

**Found by** the command-line tester (a model).

**Symptom.** A key was deleted, and purged after its retention. The next `sync` stored the file again.

**Cause.** The catalog added a purge marker only for the records that it removed.

**Fix.** The purge of an exact key always leaves a marker. One without a match is of a second kind, which `IfNotPurged` and `GetPurgeRequestTime` see
and `GetPurgeTime` does not. With one kind, a mistyped line of a list would pass as "already purged" on its second run, also in earlier clients.

**Cost.** It needs catalog format 4. `sync` makes one more catalog read for each new file, and refuses a mistyped key until `put` stores it. Not
covered: keys that were deleted long before a purge of their prefix, because a marker for the prefix would refuse every new key under it; and a bucket
that is deleted and created again, because that deletion is the only way to remove the hashes.

**Tests.** `TestSyncRefusesKeyWhosePurgeFoundNothing`.
