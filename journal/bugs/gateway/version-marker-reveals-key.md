# A version marker revealed keys outside the prefixes of a key pair

**Found by** the gateway tester (a model).

**How it showed.** ListObjectVersions answered 200 if the key in `key-marker` existed, and 400 if not.

**Cause.** Only the listing's prefix was authorized, and the catalog resolved the marker's version.

**Fix.** The gateway drops the version of a marker outside the prefix, where it cannot affect the page.

**Cost.** None.

**Tests.** `TestGateway/key-pairs`.
