# Behind a proxy, a second late attempt replaced a newer write

**Found by** the gateway tester (a model).

**Symptom.** HAProxy with `http-reuse always` queued both attempts of a PUT or DELETE for about 10 s. The client gave up, and a newer PUT was acknowledged. The first attempt got 503, and the second took effect.

**Cause.** After a [refusal](retransmitted-s3-request.md), every request on that connection counted as sent after it. The refused request's delay also became the clock offset of a client that had none, which let the second attempt pass too.

**Fix.** A refused request has no effect on the judgement of another. To exempt only a retry with the same signer, key and age was rejected, because two equally delayed attempts match that.

**Cost.** A client with a slow clock can be [refused on every retry](slow-clock-put-refused-on-every-retry.md).

**Tests.** `TestEveryLateAttemptOnOneConnectionIsRefused` and `TestEquallyLateAttemptsAreRefused`. They replace two tests which required that the second late request takes effect.

**Later.** A late request that was not refused, such as one for another key, still set the offset. So the offsets are gone, in favor of [the check in the catalog](../../decisions/late-writes.md) (`TestConstantProxyDelayIsNoClockOffset`).
