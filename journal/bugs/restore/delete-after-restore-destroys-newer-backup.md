# A delete or a renewal after a restore destroyed files of a newer backup

**Found by** a tester (a model).

**Symptom.** An operator restored backup A, deleted the keys that `list-unreadable` called lost, as the manual says, and then restored the newer backup B. Two of its files were unreadable.
A renewal of keys had the same effect on an extent that had grown after A and moved after the restore.

**Cause.** Each eraser had its own rule. Timers were suspended, moves kept longer shares, and renewal kept further rows. Nothing covered a client's delete or abort, whose sources the lost history had
given to another key. And renewal erased the old key blocks, although the groups that the extent had left have its further rows in no other generation.

**Fix.** `Map.ProtectsEpoch` and `Map.ProtectsRows` are the only rules. Servers erase only on a statement of the catalog, and both of its sources follow the first: `UnregisterSegment` and the classification
of a share. So the shares of a deleted segment count as those of a lost commit until the release. The erasure of moved shares and of generations follows the second.

| Option | Outcome |
|---|---|
| Postpone the end of the retention | A deleted lost key would keep `status` critical and its placement from moving until the release |
| Let each server decide from its cached map | The map can be from before the restore, and a statement does not say whether a purge caused it |
| **Unregister the segment, and state that its shares are unknown** | Chosen. Purges and the release already handle such shares |

**Cost.** Until the release, a delete of an older file frees no space, no purge in its bucket is confirmed, and each sweep covers the shares from that file's upload epoch on.
An extent with further rows gets no new keys until then.

**What remains.** The protection against deletes needs catalog format 6.

**Tests.** `TestOnlyAPurgeErasesARestoredSegmentBeforeTheRelease`, `TestDeleteAfterRestoreErasesNothingUntilTheRelease` and `TestRestoreProtectsTheKeyBlocksOfALongerExtent`.
