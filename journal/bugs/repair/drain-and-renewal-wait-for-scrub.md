# Drains and renewals waited for a scrub interval

**Found by** a tester (a model), and the part on findings by reading.

**Symptom.** After the loss of a group plus 2, neither ended for 14 days. A wrong share with a finding failed the whole batch of a renewal.

**Cause.** Shares from a repair without redundancy lose their mark only by age, and both operations need verified shares. Renewal ignored findings.

**Fix.** While the map shows a round, or a drain in the zone, coordinators check unverified shares within seconds. A check among the placement's servers then clears the mark if no server of the cluster is down: the wait by age is for holders that may return. A first version had no such condition. It would have verified the wrong shares of `TestSourceOutlastsUnverifiedMove` while their source was down. Renewal leaves out a segment with a finding.

**Cost.** A retired disk that is put back later can no longer correct such a share by itself; that needs `admin check`.

**What remains.** While any server is down, the wait is still a scrub interval. Both commands say so, and what ends it. The source of a move that no drain has caused still keeps its shares that long. Renewal does not wait for a live source that keeps a share.

**Test.** `TestRenewalAfterThePromisedLossWaitsForNoScrubInterval`, `TestDrainAfterThePromisedLossWaitsForNoScrubInterval`, `TestRenewalSkipsOnlyTheSegmentWithAFinding`.
