# The rotation of the CA locked out every serving spare

**Found by** a tester (a model).

**Symptom.** After the six commands of the manual, all servers refused the spares, also after a restart. With 10 serving spares, the loss of one group then made a file unreadable.

**Cause.** A takeover has signatures under the old CA. The spare renewed them only after a pause of up to a minute, and `apply-config` did not check them. A refused spare could not fetch the configuration that invalidates its takeover.

**Fix.** Spares report their signers' CAs, and `apply-config` waits for them or refuses. A publication of certificates ends the spare's pause. The exchange that renews a refused certificate also gives a spare the configuration, so it drops its takeover.

**Cost.** The last command takes some seconds longer.

**What remains.** A spare that missed the whole rotation exits once, and after its restart serves again only when its slot is overdue.

**Test.** `TestSpareServesThroughARotationAndBecomesTheServer`, which no longer waits for the takeover, and `TestRefusedSpareGetsTheConfiguration`.
