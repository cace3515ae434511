# The store claimed shares that it had lost

**Found by** a promise check and the store's fault search (both by models). The margin was too high, and `wait-healthy` passed.

**Cause.** A probe compares only a log's length, and a write after a truncation restored that length. An index of the second release has no stamps, so an
outdated copy of it listed erased shares of all but the newest logs.

**Fix.** A batch first checks the length of the active log, and starts another if it is short. A log that was adopted without a stamp is compared with
the index at its first probe or scrub. Rejected: scanning all logs at that start, which took 77 s for 3 million shares.

**Cost.** One more `stat` per batch. After an upgrade from the second release, the first survey reads every record header.

**Limits.** A truncation between the `stat` and the write, and an outdated index whose server restarts before that survey, are left to the next read or scrub.

**Tests.** `TestLaterWriteDoesNotHideTruncation`, `TestProbeFindsErasedShareThatIndexWithoutStampsClaims`.
