# `sync` uploaded a key whose purge had found nothing

**Found by** the command-line tester (a model).

**Symptom.** A key was deleted, and purged after its retention. The next `sync` stored the file again.

**Cause.** The catalog added a purge marker only for the records that it removed.

**Fix.** The purge of an exact key always leaves a marker. One without a match is of a second kind, which `IfNotPurged` and `GetPurgeRequestTime` see
and `GetPurgeTime` does not. With one kind, a mistyped line of a list would pass as "already purged" on its second run, also in earlier clients.

**Cost.** It needs catalog format 4. `sync` makes one more catalog read for each new file, and refuses a mistyped key until `put` stores it. The markers
outlast the deletion of their bucket, because `sync` uploaded the files into a new one of that name. So only a write of the key removes its hash.

**Prefixes.** The purge of a prefix marked only the keys that the catalog knew, so `sync` uploaded the patient's forgotten and never stored files. From catalog format 5 on,
the prefix's tombstone refuses every key under it that has had no version since. The lookup of the second kind of marker reports that, so a `sync` of release 0.4.0 refuses too.

| What lifts the refusal | |
|---|---|
| Any put under the prefix | Rejected: one late result of a pipeline would let `sync` upload all of the patient's files |
| Any change of the key | Rejected: the delete of an absent key also leaves a tombstone. Only its `LastVersionUntil` counts. |
| A flag that ignores all purges | Rejected: in a scheduled job it would also ignore the next withdrawal |
| A version of that key, or `--ignore-purges-until TIME` | Chosen. Without the flag, a purge of a whole bucket would end `sync` there for good. |

**The limit.** A tester (a model) found that `--ignore-purges-until` took an age or a future date. With `3s`, an unchanged scheduled job uploaded a patient who was purged
after its first run: the rejected flag of the table. It now takes only a fixed time in the past (`TestIgnoredPurgesExcludeLaterPurges`). Clamping a future time to the
current one was rejected, because each run would clamp anew. A job that ignores the refusal works again once its date has passed; `sync` keeps no state that could detect that.
The catalog refuses a limit that is after its own clock, for the library and for a client with a fast clock (`TestPutRefusesToIgnoreFuturePurges`).

**Deleted buckets.** The same tester purged a prefix of a deleted bucket after the retention. The catalog answered that the bucket does not exist and stored nothing, so `sync` filled a new
bucket of that name. It cannot tell such a bucket from one that never existed, so from format 5 on a purge in any absent bucket stores its tombstone and marker. The exit code is still 3
(`TestPurgeInAbsentBucketCoversNewBucket`). The write grant suffices, as it would in the new bucket; requiring the admin grant would have left a lab's own purge unrecorded.

A key that was written and deleted after the purge is refused again once its tombstone has expired. That is the safe side.

**Tests.** `TestSyncRefusesKeyWhosePurgeFoundNothing`, `TestRecreatedBucketRemembersPurges`. `TestPurgedPrefixCoversForgottenKeys`, `TestSyncRefusesEachKeyOfAPurgedPrefixUntilItIsWritten`, `TestPrefixPurgeBeforeFormat5CoversOnlyKnownKeys`.
