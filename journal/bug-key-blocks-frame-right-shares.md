# Two liars got three right shares quarantined

**Found by** the secrecy tester (a model).

**Symptom.** With a group down, two servers changed their key blocks. An administrator's read made three honest servers quarantine their shares, and the file then depended on the liars.

**Cause.** A row authenticates the key, but not the random symbols of the key blocks: adding a word of C(k - 1) keeps the key. Without a zone such a word has 5 nonzero symbols. Recovery blamed every share outside the first set that authenticated.

**Fix.** Recovery continues its search, and blames a key block only if no authentic set contains it. The search always finds the right set beside a zone and 3 wrong shares, if it has rank k. It is skipped if only one key block differs, or if the accepted set has rank k + 5, where a forgery needs 7 wrong shares. `admin check` asks for a rewrite of a file with two authentic sets, since nothing tells them apart. Blaming nothing below rank k + 5 was rejected: `admin check` could then not correct a wrong rebuild.

Any read with the bucket's admin grant still reports wrong shares, as `admin check` does. With a group down and 4 or more liars, which is beyond the promise, right key blocks can still be blamed.

**Cost.** Up to a second of CPU in a recovery with such key blocks. Clients of earlier releases keep the bug.

**Test.** `TestKeyBlocksThatKeepTheKeyBlameNoRightShare`.
