# replace-server dropped the inventory's listen and metrics addresses

**Found by** the tester of the operator's tools (a model).

**Symptom.** The replacement's `server.toml` had neither.

**Cause.** The CA did not keep them.

**Fix.** It keeps them, and reuses them while the server's address is unchanged. Earlier releases did not record them, so their servers need the settings added by hand.

**Cost.** One small file for each such server.

**Test.** `TestReplacementKeepsTheLocalAddressesOfItsHost`
