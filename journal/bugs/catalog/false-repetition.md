# A write that resembled an earlier one got 200 and was not stored

**Found by** the gateway tester and the history tester (a model).

**How it showed.** A write-only client repeated a PUT after its write-once key had got other contents. A completion named other parts than the first, after an overwrite.
Both got 200. A PUT to a write-once key that was deleted meanwhile got 404.

**Cause.** The gateway answered from its memory of recent writes. The library compared only the number of parts once the version was superseded.

**Fix.** The gateway asks the catalog, by a conditional write that is always refused, whether the remembered version is current. The completion stores a hash of the
caller's part IDs. A PUT that meets a deletion gets 503, which clients retry.

**Cost.** A field in catalog format 4, and one record read per part at the completion. Before that, another process's repeated completion is refused once the version is gone.

**Tests.** `TestGateway/false-repetitions`.
