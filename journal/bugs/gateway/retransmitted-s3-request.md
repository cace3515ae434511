# A retransmitted S3 request destroyed a newer write

**Found by** the tester of the [first fix](late-mutation.md) (a model).

**How it showed.** The link between boto3 and a gateway dropped all packets for 7.5 s. A DELETE timed out, the key was written again, and the kernel's retransmission of the DELETE removed it.

**Cause.** The gateway took the absence of a FIN as proof that the client waits. TCP retransmits the request first, and the FIN a round trip later.

**Fix.** Three checks, of which only the first is a proof.

1. After it has taken a [ticket](late-mutation.md), the gateway sends the next bytes of `HTTP/1.1 ` and waits until TCP has acknowledged them. A closed socket answers with a reset, so the client
   still waited after the ticket was issued, whatever the delay and the clocks. Plain HTTP exists only on loopback, and is probed only with a sign of delay.
2. A request with such a sign changes nothing until its connection has stayed open for 1 s. The signs are a signature whose time is over 2 s from the gateway's, and a pause of over 2 s in the body.
   This covers a tunnel that passes the close on. An offset that has passed the wait is remembered for a minute.
3. A request whose signature is over 2 s older than its client's youngest in the last hour gets 503 if its key has changed since. This covers a proxy that stays connected.

| Rejected | Why |
|---|---|
| `100 Continue` as the probe | s3cmd takes it for the final status |
| The handshake or any previous response as a lower bound of the send time | A proxy connects late, or reuses another client's connection. That includes [a refusal under check 3](second-late-attempt-replaces-write.md). |
| Check 3 for any deletion within the retention | It refused every slow or queued upload of a key that had just been deleted (`TestSlowPutAfterDeleteSucceeds`) |
| Check 3 after a pause of the body | It would refuse a live slow upload beside a concurrent writer, and a stream cannot be repeated |

**Cost.** Over TLS, one round trip to the client per attempt: the median DELETE of boto3 on loopback went from 6.8 to 8.1 ms. A client that delays its acknowledgement adds that delay. A request's eighth ticket
gets 503. Check 2 takes 1 s about once a minute for a client with a wrong clock, and each time for a presigned URL that is over 2 s old, except on loopback. Under check 3, a slow clock
[can get 503](slow-clock-put-refused-on-every-retry.md).

**Later.** Checks 2 and 3 missed a delayed body, a short or constant delay, and much else. Release 0.5.0 replaces them with [the check in the catalog](../../decisions/late-writes.md), and accepts the cost of the last rejected row.
Without the length of the send queue, as on other systems than Linux, a gateway now serves only loopback.

No gateway can close the case of the proxy. Take two runs in which a request arrives slowly and another write of its key is acknowledged meanwhile. In the first, the client waits, so both writes must succeed.
In the second, it gave up before the other write, so its request must not take effect. A proxy that stays connected sends the same packets at the same times in both. Only a new request from the client could
tell them apart, and HTTP asks for one only by a final status, which fails the first run for a client that does not repeat.

**Tests.** `TestRequestWithLostFINChangesNothing`, `TestRetransmittedRequestChangesNothing`, `TestDelayedRequestOnOpenConnection`, `TestDelayedBodyOnOpenConnection`,
`TestRemoteRequestWithoutSendQueueLengthChangesNothing`, `TestLateRequestIsRefusedOnlyAfterChangeOfItsKey`, and `tls.sh` of `make interop`.
