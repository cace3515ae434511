# `Put` of a slow stream ignored its context

**Found by** a tester of the library and the command line (a model).

**Symptom.** With a deadline of 1 s, `Put` read a slow stream for 15 s.

**Cause.** The context was checked only between batches.

**Fix.** It is checked before each `Read`.

**Cost.** None.

**Test.** `TestPutOfSlowStreamEndsWithItsContext`
