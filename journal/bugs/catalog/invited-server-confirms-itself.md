# An invited server was its own confirmation

**Found by** a developer (a model), by reading.

**Symptom.** Two former voters that were cut off together accepted each other as voters.

**Cause.** `ConfirmVoter` asked any voter but the inviter, which included the server itself, whose lineage is the one in doubt.

**Fix.** It leaves itself out.

**Cost.** None.

**Test.** `TestInvitedServerIsNotItsOwnConfirmation`
