# The end of a CA rotation denied a valid lab

**Found by** a tester of the operator's tools (a model).

**Symptom.** For about a second, requests got AccessDenied, and `apply-config` reported an unknown outcome in 2 of 12 rotations.

**Cause.** A resumed TLS session keeps the server's certificate of the retired CA.

**Fix.** The key of the session cache includes the number of trusted CAs.

**Cost.** One full handshake per connection after a rotation.

**Test.** `TestNoSessionOutlastsTheAuthorityOfItsServer`
