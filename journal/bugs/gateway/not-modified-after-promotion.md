# `If-Modified-Since` kept a destroyed version

**Found by** the tester who tried public bug reports of other stores (a model).

**How it showed.** After `rm --version` of the current version, `curl -z` got 304 and kept its contents.

**Cause.** The version that becomes current keeps its older time.

**Fix.** Before a later date counts as unmodified, the gateway asks the catalog whether a destroyed version or delete marker was current after it.
The 200 then has no `Last-Modified`, because curl would compare that itself and discard the body.

**Cost.** One catalog query for a date other than the version's own. Destructions before catalog format 4 are unknown.

**Tests.** `TestGateway/dates-after-promotion`.
