# The manual's withdrawal garbled a key with a retention date

**Found by** a tester (a model).

**Symptom.** Step 1 listed half of the dry run's line in place of the key, and step 3 refused that list.

**Cause.** The manual cuts each line at its first colon, and the line had the lock's time of day before the path.

**Fix.** The dry run prints only the date, so copies of the manual's script work too. The manual sorts in the C locale, because `sort -u` may merge distinct keys in others.

**Test.** `TestDocumentedWithdrawalFindsEveryKindOfKey` runs the manual's `sed` expression on keys with locks, colons, quotes, line breaks and spaces.
