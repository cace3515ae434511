# An administrator's `repair limit` removed the end of an operator's pause

**Found by** the tester of the operator's tools (a model), by reading.

**Symptom.** In a test of the state machine, repair was still paused after the operator's 24 hours.

**Cause.** The command sends both settings, and the catalog took the repeated `Paused` for a pause by the administrator.

**Fix.** In format 4, a request that changes the rate during a pause leaves the pause's end as it is.

**Cost.** None. An administrator's `repair pause` during a pause still sends nothing, so a longer pause needs `resume` first.

**Test.** `TestNewRepairLimitKeepsTheEndOfAPause`
