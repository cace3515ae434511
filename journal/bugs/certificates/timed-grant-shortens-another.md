# A wider temporary grant removed a narrower one that ended later

**Found by** a tester (a model), before the release.

**Symptom.** A lab had `B:read` for 30 days. After `set-grants --add B:admin --lifetime 3s` it could not read 3 s later, and its earlier certificates were revoked.
`--add '*:read'` and `--grants` did the same.

**Cause.** `ChangeGrants` removed from each earlier temporary grant whatever the gained grants allow, so that `--add` can shorten a grant. It did not compare the ends.

**Fix.** A permission that the command lists takes the new end. One that it only implies keeps a later end.
Keeping an earlier end too was rejected: `--remove B:admin` narrows a grant to what the lab still lists, so a `B:read` of one day would inherit the end of `B:admin`.

**Test.** `TestWiderTimedGrantKeepsNarrowerGrantThatEndsLater`.
