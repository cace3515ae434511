# A scrub finding returned after `admin check`

**Found by** a developer (a model), with a script of the secrecy tester (a model).

**Symptom.** After a drain with wrong shares, `admin check --reported` exited with 0 and every share was right. In 3 of 4 runs one finding remained, so `admin wait-healthy` exited with 4.

**Cause.** A check names its suspects, runs one more job without them, and only then records the finding. In the logs, `admin check` had dropped the share and cleared the finding 0.5 to 9 s earlier. The new finding was due after 39 minutes or 5 hours, which also overwrote any request for a recheck. And `admin check` made no such request for an intact file.

**Fix.** `admin check` always requests a recheck after it has cleared findings. A check during which such a request arrived records its finding as before, and makes it due after 1 s.

**Rejected.** Discarding the result of an overlapping check: a share can become wrong after the client has read it, and the client does not read the source of a move. With the fix, the conditions that end a finding are unchanged.

**Cost.** The status can be critical for some more seconds after `admin check`. Each intact file costs one more request to every server, upon which the groups merge their ledgers and check their findings and unverified shares. As before, a server that misses a ledger update, or gets two out of order, keeps its copy until the next merge. No format or protocol changes.

**Test.** `TestCheckThatOverlapsAdminCheckLeavesOnlyTrueFindings`.
