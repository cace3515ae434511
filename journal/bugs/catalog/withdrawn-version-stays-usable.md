# A withdrawn version could be moved and retagged, and ended a search

**Found by** a tester (a model), before any release had locks. Each feature decided for itself what a withdrawn version is.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An administrator's `mv -r` made it readable under the new name, without a lock and beyond the purge | The check of a copy exempted administrators | Every copy is refused, also to another bucket. A rewrite was refused already, and an undelete keeps the withdrawal | `TestWithdrawnVersionCannotBeCopied`, `TestLockedVersionOutlastsItsPurge` |
| A key pair without `admin` replaced its tags. So could a lab with `write` | A change of tags looks up only the summary, which is not hidden | The catalog requires the `admin` grant, and the gateway the `admin` action | `TestOnlyAdministratorTagsWithdrawnVersion`, `checkLocks` |
| 64 of them ended a `find` without `admin` | Listings had them, and each refused read counted as a failure | Listings omit them, and one that is withdrawn after the listing counts as deleted | `TestSearchOmitsWithdrawnVersions` |

**Open.** The gateway checks the key pair in a lookup before the change, so a change of tags that is concurrent with the purge may still take effect.

**Closed.** The catalog now refuses a gateway's change of tags that was signed before a purge of its key, as it does a put (`TestTagsSignedBeforeTheWithdrawalAreLate`).
