# A repeated PUT postponed the expiry of its key

**Found by** a tester (a model).

**Symptom.** In a write-once bucket, a key that a job sent again and again never reached the age of its lifecycle rule.

**Cause.** A repetition raises the key's `ChangedAt`, so that no earlier delete can follow it. The age was measured from the same field.

**Fix.** From format 6 on, the record keeps the time that had passed before, in `TimeBeforeRenewal`.

**Cost.** None. A key that was renewed before the end of the upgrade keeps that delay.

**Test.** `TestRepeatedWriteKeepsTheAgeOfItsVersion`
