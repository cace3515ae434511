# The audit flagged a late probe's durations

**Found by** a run of `test/audit` on an overloaded machine.

**Symptom.** The check `other_bytes` reported an opaque value in method 0x604.

**Cause.** The check refuses integers above 32 bits, which could hold a hash. The throttle sent a probe's round trip and age in nanoseconds, which exceed that after 4.3 s.

**Fix.** The sender limits the round trip to 2 s, as the arbiter already did, and the age to 4 s. The audit is unchanged.

**Cost.** The arbiter takes an older probe for one of 4 s ago.

**Test.** `TestReleaseOfALateProbeHasNoValueAbove32Bits`.
