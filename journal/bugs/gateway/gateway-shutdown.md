# A shutdown ended downloads cleanly, and left them out of the access log

**Found by** the gateway tester (a model).

**How it showed.** After SIGTERM or SIGKILL a client got a part of the body and a FIN. After SIGTERM, 4 of 64 records were missing. A removed pair's requests were logged without their access key.

**Cause.** The gateway closed its sockets normally, and exited without waiting for the handlers.

**Fix.** A socket has SO_LINGER 0 while an object's body is incomplete, so even a crash resets it. A shutdown resets the connections and waits for the handlers.
An unknown access key is logged, unless it is a secret key. SIGKILL still loses the records of running requests: each request has one record, with its result.

**Cost.** Two system calls per read.

**Tests.** `TestGatewayOnSockets/shutdown` and `TestGateway/key-pairs`. SIGKILL was checked only with the tester's script.
