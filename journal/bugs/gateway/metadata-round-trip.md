# A round trip garbled non-ASCII metadata

**Found by** the tester who tried public bug reports of other stores (a model).

**How it showed.** After `rclone touch`, `coset stat` printed the RFC 2047 form of `Zürich`.

**Cause.** The gateway encoded values in replies, and did not decode them in requests.

**Fix.** It decodes exactly the form that it sends. Any other form stays as written, so every value reads back unchanged.

**Cost.** None. Values that were garbled earlier are corrected by their next round trip.

**Tests.** `TestGateway/metadata-round-trip`.
