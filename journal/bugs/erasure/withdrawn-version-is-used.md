# Requests used a withdrawn version like a live one

**Found by** a tester (a model), in four ways. The change log, the repeated purge and the expiry were found by reading.

**Symptom.**
- An undelete made a withdrawn version current again, over the file without the patient.
- An append in a mount satisfied its `IfMatch` with it, and so stored its contents in a readable version.
- A bypass delete or an expiry gave its segments a retention, during which a recipient read them.
- Its directory stayed in delimited listings, and its later changes showed its key to new watchers.
- `sync --ignore-purges-until` ignored a later purge of its prefix.

**Cause.** About 20 places tested `IsWithdrawn` by themselves, and these did not.

**Fix.** `objectlock.Lock.Permits` decides every use, and `destroyVersion` purges a withdrawn version whatever destroys it. The catalog applies the new cases from format 6 on.

A listing skips at most 10,000 withdrawn versions per page. It marks the common prefixes that it could not verify, and the client lists those.

The purge could instead have moved the version behind a delete marker, so that no withdrawn version is current. But the records of format 5 stay, so every use would still need the rule, and `get` and
`legal-hold off` would have needed `--version`.

**Cost.** A write-once key can be written again while its withdrawn version exists, as after any other purge.

**Remains.** Until the upgrade has ended, only the client's undelete has the fix. Clients of 0.5.0 can show a directory behind more than 10,000 withdrawn versions.

**Test.** `TestNoRequestUsesWithdrawnVersion` sends every mutation and read that names a version, in random histories with restores. The other tests of `withdrawal_test.go` in `internal/catalog/state` have each case,
and the gateway's `withdrawn-version` has the S3 calls. `TestOnlyItsOwnersTestTheWithdrawnFlag` keeps the rule in one place.
