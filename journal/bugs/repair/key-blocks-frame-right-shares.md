# Two liars got three right shares quarantined

**Found by** the secrecy tester (a model).

**Symptom.** With a group down, two servers changed their key blocks. An administrator's read made three honest servers quarantine their shares, and the file then depended on the liars.

**Cause.** A row authenticates the key, but not the random symbols of the key blocks: adding a word of C(k - 1) keeps the key. Without a zone such a word has 5 nonzero symbols. Recovery blamed every share outside the first set that authenticated.

**Fix.** `RecoverRows` names only wrong rows and fingerprints; another authentic row needs 43 wrong shares at k = 54. `CompareKeyBlocks` names a verified share only if the verified shares have rank k + 2 and
fit no second word with the same key. That search is complete for 8 wrong shares of 75, and for a zone and 3 more. Otherwise `admin check` names no server, shows a margin of 0 and asks for a rewrite.
Against a single differing share the unverified ones count too, because it can be right only if the right shares that answered have a rank below k. Such a share is dropped: without this rule, `TestSourceOutlastsUnverifiedMove` never gets its one wrong share corrected.

A first fix searched only if the accepted set had a low rank. Two liars beat it by rebuilding the missing group themselves, whose unverified shares raised that rank.

The scrub replaces only unverified shares. A move's source drops its share only if all 75 others form one authentic word, which keeps the whole margin even if it is not the written one.

**Open.** More liars still succeed: 9 with all shares, or 4 without a zone. Take a word w of C(53) with 20 nonzero symbols. If 12 liars add theirs to the written word c, the client receives exactly
what it would if c + w had been written and the other 8 shares were wrong. The writer draws both words with equal probability, so every rule that has any 8 wrong shares repaired drops 8 right ones here.
For 9 to 11 liars, or 4 without a zone, the search would have to erase 4 or 5 shares beside a zone, which leaves a rank at which all shares fit some word. Never reporting a key block was rejected:
`admin check` could then not correct a single wrong share or a wrong rebuild.

**Cost.** A further search in a recovery that meets wrong key blocks. Below rank k + 2, a wrong key block with a valid fingerprint needs a rewrite or the return of servers. Clients of earlier releases keep the bug.

**Tests.** `TestKeyBlocksThatKeepTheKeyBlameNoRightShare`, `TestRebuildByTwoLiarsGetsNoRightShareDropped`, `TestUnrelatedErrorsInKeyBlocksAreNamed`, and for the open case `TestKnownBugManyLiarsGetRightKeyBlocksNamed`.
