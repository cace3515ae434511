# Four commands overlooked machines that hold no slot

**Found by** a tester (a model), and the first two by reading.

**Symptom.** `admin restart` and the check of releases skipped standbys. `wait-healthy` passed just before a returning, empty machine got its slot. `doctor` did not say why no spare took over in a group with three dead servers.

**Cause.** Inspections reach only holders. The leader knows a returning machine only after its first report. A spare reports a problem only after an attempt, and makes none without 13 signers.

**Fix.** Standbys report their release and boot ID, and both commands use those. `wait-healthy` asks the primaries of serving spares at their own addresses. The status derives the lack of signers from the map.

**Cost.** `wait-healthy` waits for the timeout of an inspection if such a primary is silent.

**What remains.** A standby that is down does not prevent the end of an upgrade.

**Test.** `TestRestartIncludesTheStandbyOfAServer`, `TestUpgradeDoesNotEndWithAStandbyOfThePreviousRelease`, `TestWaitHealthyAsksThePrimaryOfAServingSpare`, `TestDoctorSaysThatATakeoverLacksSigners`.
