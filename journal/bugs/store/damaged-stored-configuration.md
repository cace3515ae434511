# A flipped bit in the stored configuration kept a server from starting

**Found by** the disk tester and the core tester (models). The server exited with "Ed25519 verification failure".

**Cause.** Only an absent `data/cluster.signed` fell back to the installed one.

**Fix.** So does an invalid one, or one that gives `EIO`. The server serves no share until it has fetched the current configuration, as with a new disk.

**Cost.** Until then it knows only the installed revocations. **Test.** `TestDamagedStoredConfigIsReplaced`.
