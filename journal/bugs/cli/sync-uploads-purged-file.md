# `sync` uploaded a key whose purge had found nothing

**Found by** the command-line tester (a model).

**Symptom.** A key was deleted, and purged after its retention. The next `sync` stored the file again.

**Cause.** The catalog added a purge marker only for the records that it removed.

**Fix.** The purge of an exact key always leaves a marker. One without a match is of a second kind, which `IfNotPurged` and `GetPurgeRequestTime` see
and `GetPurgeTime` does not. With one kind, a mistyped line of a list would pass as "already purged" on its second run, also in earlier clients.

**Cost.** It needs catalog format 4. `sync` makes one more catalog read for each new file, and refuses a mistyped key until `put` stores it. The markers
outlast the deletion of their bucket, because `sync` uploaded the files into a new one of that name. So only a write of the key removes its hash.

**Open.** The purge of a prefix does not mark a key whose retention had ended. The catalog cannot tell that key from one that never existed, so it could only refuse every new key under the prefix.

**Tests.** `TestSyncRefusesKeyWhosePurgeFoundNothing`, `TestRecreatedBucketRemembersPurges`. `TestKnownBugPurgedPrefixOmitsForgottenKeys` is expected to fail.
