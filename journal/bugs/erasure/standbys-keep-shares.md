# Standbys kept renewed and moved shares, and could be recorded as destroyed

**Found by** a tester (a model).

**Symptom.** A standby kept the old generation after `renew-shares`, and its moved shares after a drain that named no machine. Its disk could be recorded as destroyed while it ran, and then left the cluster uncounted.

**Cause.** Every call names a slot, and reaches its holder. So no erasure, comparison or inspection reached a standby.

**Fix.** A standby asks for the decisions on its shares after each round, and erases on a quorum's acknowledgements. It erases a moved share once the successor has a verified one. It reports its share count and its last erased round to the leader, and both commands wait for those. The leader refuses the record of a reported disk, and undoes one when the disk turns up.

**Cost.** One query per 256 shares and round. A standby's moved share is not compared, so it is no further witness against three lying holders.

**What remains.** A spare that has lost its takeover opens no store, and so erases nothing. A drain names it, and its disk stays counted.

**Test.** `TestStandbyStaysCountedUntilARenewalHasErasedItsShares`, `TestDrainNamesAStandbyUntilItHasErasedItsShares`, `TestStandbyCorrectsTheRecordOfItsDisk`.
