# A spare kept a returning voter from restoring the quorum

**Found by** a developer (a model), by reading.

**Symptom.** A dead voter could not be replaced, and a spare took its slot. After four more deaths its primary returned, and the catalog still had no quorum.

**Cause.** The transport sends everything for a slot to its holder, and only the catalog can change the holder.

**Fix.** A spare gets no slot that is a member of the catalog. Separate connections to primaries for Raft were rejected, because every call of the transport names a slot.

**Cost.** The takeover waits for the replacement, which normally ends long before the grace period.

**What remains.** A spare whose share an unreadable segment needs still takes the slot of a running voter, which is then replaced.

**Test.** `TestSpareTakesNoSlotOfAVoter`
