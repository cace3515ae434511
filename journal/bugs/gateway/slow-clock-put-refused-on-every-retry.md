# With a slow clock, every retry of a PUT gets 503

**Found by** the tester of the clients (a model). It is a regression of [the check for late requests](retransmitted-s3-request.md).

**Symptom.** An AWS CLI whose clock was 60 s behind shared its address and access key with one whose clock was right. All 3 attempts of its second upload of a key got 503.

**Cause.** Each attempt looks 60 s late, and the key has changed within that time.

**Why it is now the specification.** The gateway accepted the retry on the connection of the refusal for a while. That [lost a newer write](second-late-attempt-replaces-write.md) behind a proxy, and was undone:
two abandoned attempts that a proxy delays equally look the same. The refusals end when the slow clock reaches the time of the key's last change, and their message names the clock.

**Test.** `TestSlowClockDelaysOnlyTheNextChangeOfAKey`. With [the check in the catalog](../../decisions/late-writes.md), it applies to every slow clock.
