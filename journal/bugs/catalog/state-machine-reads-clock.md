# Voters diverged at the end of a temporary grant

**Found by** a tester (a model).

**Symptom.** A healthy voter found that its state differed from the others', and discarded its database.

**Cause.** `revokeUnauthorizedGrants` called `Peer.CanAdminister`, which compares a timed grant with the wall clock, three calls below the state machine.

**Fix.** The rule uses the command's time, in format 5 too. A test follows every static call from `Machine.Apply` through the module, and refuses clocks, randomness and the operating system.

**Cost and what remains.** A voter of 0.5.0 still reads its own clock, so it can diverge in that window until it is upgraded. The search does not follow interfaces.

**Tests.** `TestStateMachineReadsNoClockAndNoLocalState`.
