# A restore or a concurrent command brought back a pause of repair

**Symptom.** A backup from during a pause restored the pause, without an end if an administrator had set it. `admin repair limit` sent the pause that it had read, and so undid a concurrent `resume`.

**Cause.** The restore copied the map's settings, and the mutation replaced both settings at once.

**Fix.** A restore or a lossy recovery ends the pause, and makes each maintenance mark temporary. It keeps the rate, which may protect a link. A mutation names the one setting that it changes. Both need format 5.

**Test.** `TestRestoreEndsAPauseAndLimitsMaintenance` and `TestRepairSettingsDoNotOverwriteEachOther`.
