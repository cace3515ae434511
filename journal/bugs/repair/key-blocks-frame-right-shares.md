# Two liars got three right shares quarantined

**Found by** the secrecy tester (a model).

**Symptom.** With a group down, two servers changed their key blocks. An administrator's read made three honest servers quarantine their shares, and the file then depended on the liars.

**Cause.** A row authenticates the key, but not the random symbols of the key blocks: adding a word of C(k - 1) keeps the key. Without a zone such a word has 5 nonzero symbols. Recovery blamed every share outside the first set that authenticated.

**Fix.** `RecoverRows` names only wrong rows and fingerprints; another authentic row needs 43 wrong shares at k = 54. `CompareKeyBlocks` names a verified share only if every share has answered and it alone differs.
If that share is right, the other right ones lie in the zeros of a word of C(k - 1), so all of them have a rank below k, and the file depended on the liars before. This holds for any number of liars.
Otherwise `admin check` names no server, shows a margin of 0 and asks for a rewrite. Unverified shares are still named, because two liars can replace those anyway.

The scrub replaces only unverified shares. A move's source drops its share only if all 75 others form one authentic word, which keeps the whole margin even if it is not the written one.

**What failed.**

| Rule | Beaten by |
|---|---|
| Search for a second word only if the accepted set has a low rank | 2 liars that rebuild the missing group themselves, whose unverified shares raise that rank |
| Always search among the verified shares (`mrlrc/ambiguity.go`, last in 790e806) | 9 liars, or 4 without a zone. No search can do: if 12 liars add their symbols of a word with 20 nonzero ones, the client receives exactly what it would if the other 8 shares were wrong |
| Name a share that alone differs, whoever has answered | 4 liars without a zone, and 18 with one server down |
| Never name a key block | `admin check` could not correct a single wrong share, and `TestSourceOutlastsUnverifiedMove` never ends |

**Cost.** Two wrong key blocks with valid fingerprints, or one while a holder is down, need a rewrite. Only a lying server produces those. Clients of earlier releases keep the bug.

**Tests.** `TestManyLiarsGetNoRightKeyBlockNamed`, `TestKeyBlocksThatKeepTheKeyBlameNoRightShare`, `TestWrongKeyBlocksAreNamedOnlyIfThatCostsNoFile`, `TestRebuildByTwoLiarsGetsNoRightShareDropped`.
