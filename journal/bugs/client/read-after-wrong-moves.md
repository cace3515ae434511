# A read refused after a wrong move and another move (one case is open)

**Found by** the reviewer of moves (a model).

**Symptom.** "no subset of 25 shares is authentic", although every index but those of three liars had a right share in some group.

**Cause.** The read tried each order of a zone's former groups, up to 243 in all. After partly wrong moves and a return to a group, no order is right. Three groups in each of several zones exceed 243.

**Fix.** The read first fetches its ranges from every holder in every group, and compresses each to one symbol with secret weights. `mrlrc.SearchCandidateWords` solves over GF(2) for the choices that form a codeword, for each pattern of erasures that recovery corrects. The history of the moves no longer matters. The search of orders remains as the fallback, and `TestThreeLiarsLoseNoFileOverPartlyWrongMoves` passes unchanged.

**What remains.** With a zone lost beside the three liars, the right shares have rank k. Every choice of 14 holders in a zone is then part of a codeword, and with equal errors 2^14 pass its local parity, or 2^28 in two zones. Only the tag tells them apart, so no client can do better than to try each. At rank k + 1 one check of 64 bits is left: it decided 4 candidates for each index of two zones, but not of four. A fix needs a generation in each stored share, which changes the store's format and two messages, and was not built.

**Cost.** Only a read that would have failed pays: one fetch from each former holder, and about a second of CPU. No format or message changes.

**Test.** `TestReadFindsRightSharesInAnyGroups`, which plants the shares instead of running the moves, and `TestFirstCandidateWordHasEveryRightSymbol`. `TestKnownBugMixedHoldersWithoutRedundancyAreUnreadable` is expected to fail.
