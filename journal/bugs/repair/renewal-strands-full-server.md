# A full server kept only obsolete shares after a renewal

**Found by** a tester (a model).

**Symptom.** Every file had 74 shares for good, and the disk stayed full of the rejected generation.

**Cause.** The server erased an old share only once repair had stored the new one beside it, and repair skips a full server.

**Fix.** A full server erases a rejected generation without its replacement, on the same acknowledgements of a quorum. It looks for missed decisions after each round, as a standby does.

**Cost.** One query per 256 shares that the round has not renewed there.

**What remains.** Nothing known.

**Test.** `TestFullServerErasesTheSharesThatARenewalHasReplaced`.
