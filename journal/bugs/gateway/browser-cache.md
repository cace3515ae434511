# A browser read an old version from its cache

**Found by** the tester of the clients (a model).

**How it showed.** After an overwrite, `fetch` returned a range of the old version without a request.

**Cause.** A response with `Last-Modified` and no `Cache-Control` may be cached for a tenth of its age.

**Fix.** Browsers and presigned URLs get `no-store` by default. Other clients do not, because they would store it as metadata of a copy.

**Cost.** A viewer fetches a range again each time.

**Tests.** `TestGateway/browser-cache`.
