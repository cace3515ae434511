# Peers without credentials could hold all connections of a gateway

**Found by** the gateway tester (a model).

**How it showed.** A refused request whose body stalled stayed open for ever, and at 16,384 connections the gateway reset every new one.

**Cause.** net/http reads the rest of a body before it responds. The gateway set a deadline only during its own reads.

**Fix.** The deadline holds from the start of a request to the end of its body. A peer could still reconnect, so at the limit the oldest connection without a valid
signature is reset. The metrics and dashboard endpoints do the same at 256 connections.

**Cost.** A flood that replaces all such connections within one handshake still disturbs new clients.

**Tests.** `TestStalledBodyOfRefusedRequestTimesOut` and `TestGatewayOnSockets/anonymous-connections`.
