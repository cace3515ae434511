# A retransmitted S3 request destroyed a newer write

**Found by** the tester of the [first fix](bug-late-mutation.md) (a model).

**How it showed.** The link between boto3 and a gateway dropped all packets for 7.5 s. A DELETE timed out, the key was written again, and the kernel's retransmission of the DELETE removed it.

**Cause.** The gateway took the absence of a FIN as proof that the client waits. TCP retransmits the request first, and the FIN a round trip later.

**Fix.** A request with a sign of delay changes nothing until its connection has stayed open for 1 s. The signs are a signature whose time is over 2 s from the gateway's, and
a pause of over 2 s in the body. A clock that is wrong causes that wait and no refusal. An offset that has passed the wait is remembered for a minute.

**Cost.** 1 s for such a mutation: about once a minute for a client with a wrong clock, and each time for a presigned URL that is over 2 s old, except on loopback.

**Still open.** The request takes effect if its close arrives over 1 s after it, as when a proxy keeps the connection open or the FIN is lost too. It also does if it shows no sign: a delay
below 2 s, or one that equals the error of its client's clock.

| Alternative | Why it does not close that |
|---|---|
| Refuse a request that was signed before the key's last change | A client whose clock is behind, by up to the 15 minutes that S3 allows, could not delete what it has just stored |
| Send bytes and wait for TCP's acknowledgement | A proxy acknowledges them too. It would cover a lost FIN and short delays, and was not built. |

Behind a proxy that stays connected, the gateway receives the same bytes as from a waiting client with a slow clock.

**Tests.** `TestRetransmittedRequestWaitsForItsClose`. `TestKnownBugDelayedRequestOnOpenConnection` is expected to fail.
