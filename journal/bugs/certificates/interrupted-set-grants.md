# An interrupted set-grants never revoked

**Found by** the fleet tester (a model).

**Symptom.** `set-grants` was killed after it wrote the lab's record. Its repetition reported no lost grant, and the earlier certificate still read.

**Cause.** The configuration is written last, and the repetition compared the grants only with the record.

**Fix.** A record names its lowest valid serial. Every renewal, and so `set-grants`, signs the revocation that this implies. Writing the configuration first was rejected: an interrupted `add-group` would leave servers without records.

**Cost.** None.

**Test.** `TestRepeatedSetGrantsSignsTheInterruptedRevocation`
