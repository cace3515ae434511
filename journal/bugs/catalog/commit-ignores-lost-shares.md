# A version was acknowledged although its earlier segments had lost their margin

**Found by** a tester (a model).

**Symptom.** A group died during a large put or between two S3 parts, or before a copy. The write was acknowledged, and the next loss of a group plus 2 destroyed it. The copy had replaced a safe version.

**Cause.** A commit checked the write rule only for the segment that it registered, and counted servers that were down. Of extents, parts and shared sources it checked only that they were registered.

**Fix.** The leader [probes every segment](../../decisions/write-rule-at-acknowledgement.md) of the version before it proposes the commit, and checks again before it replies. That also ends the count of
a revoked server that a coordinator with an older configuration reports as up.

**Cost.** One probe of 75 servers for each stream, completion and copy. After the loss of a group, a stream is written twice, a copy is encoded again, and a completion or a write-only pipe is refused until repair.

**Remains.** A loss in the last second before the reply can go unnoticed. No check can close that interval.

**Tests.** `test/durability`. `TestLongStreamSurvivesLossOfGroup` had required the wrong acknowledgement.
