# One standby kept `list-unreadable` from calling any key lost

**Found by** a tester (a model).

**Symptom.** A key with rank 0 stayed `unavailable`, with the advice to keep it, while any spare stood by.

**Cause and fix.** Any standby counted as a possible holder of all missing shares. Each now counts for one. Silent servers of groups that were never installed count for none.

**Test.** `TestRestoredVotersGetTheirSlotsBackFromSpares`.
