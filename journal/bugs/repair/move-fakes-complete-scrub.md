# A scrub during a move was reported as complete

**Found by** the core tester (a model). One server was down throughout, yet `status` showed a complete check after a drain.

**Cause.** The pass over the still empty successor completed, and its time then counted for the segments that arrived later.

**Fix.** A pass that begins while segments move to its placement sets no time, and is repeated when the move ends. Rejected: postponing the pass,
because a stalled move would then stop the scrub of new files.

**Cost.** One more pass per such move, and an optional field of the ledger. **Test.** `TestScrubDuringMoveIsCompleteOnlyWithEveryShare`.
