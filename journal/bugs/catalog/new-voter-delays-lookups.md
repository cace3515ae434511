# A new voter delayed the lookups that preferred it

**Found by** a developer (a model).

**Symptom.** `TestSilentServersDoNotRaiseReadP99` failed in 5 of 86 runs.

**Cause.** A new voter serves nothing for its first 100 to 200 ms. A client whose random preference fell on it asked it for the segments each time, and then another voter.

**Fix.** After such an answer the client prefers the other voters for a second. With that preference forced, the test had 7 or 8 slow reads in 24 runs, and 10 to 16 before. It allows 9.

**Cost.** None.

**Test.** `TestLookupsAvoidAVoterThatCannotServeYet`, which failed in 10 of 10 runs without the fix.
