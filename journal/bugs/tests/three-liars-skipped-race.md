# A test of lying servers did not run under the race detector

**Found by** a review of the history of `test/liars` (a model).

**Cause.** `TestRepairFinishesWithoutThreeLiars` was skipped with `-short`, which `make race` passes.

**Fix.** The skip is removed, and the test is otherwise unchanged.

**Cost.** About 4 CPU-minutes in `make race`, in three parallel processes.
