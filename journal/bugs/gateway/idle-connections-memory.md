# Idle connections exceeded the gateway's memory limit

**Found by** the tester of the clients (a model).

**How it showed.** 3,000 idle TLS connections took a gateway beyond its limit of 64 MB.

**Cause.** Their number did not depend on the limit.

**Fix.** Beyond one connection per 256 kB of the limit, a response closes its connection. htslib and Arrow are exempt, because the guard of ranges needs their connections.

**Cost.** Further clients connect once per request.

**Tests.** `TestGatewayOnSockets/idle-connections`.
