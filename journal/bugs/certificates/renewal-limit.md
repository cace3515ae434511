# Peers without credentials could block certificate renewals

**Found by** a model that read the code. In a test, 100 requests with certificates of another CA made a server close a lab's request without an answer.

**Cause.** A server answered 50 requests for a renewal per second, from anyone, to protect the catalog. A lab with an expired certificate has no other way in.

**Fix.** Beyond that rate the server answers from a cache: a listing of the published certificates, at most 1 s old, and each certificate fetched once per serial.
Unknown subjects cost no query, and no request is refused. A limit per address was rejected because labs share addresses, and a check of the issuer because a
server no longer trusts a retired CA.

**Cost.** During such a flood a renewal can take 1 s longer to appear. Servers may now list the published certificates, which are public. Voters of earlier releases refuse that
listing, so the excess requests fail as before until they are upgraded.

**Test.** `TestUnauthenticatedRequestsDoNotBlockRenewal`.
