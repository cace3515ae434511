# A shorter retention ended an open read

**Found by** a tester of the library (a model).

**Symptom.** `set-timing --retention 15s` replaced 5 minutes while a `get` was open, and the key was overwritten. The `get` exited with 4 after 7 of 31 MB.

**Cause.** The catalog used the new retention at once, while the reader's timer was set to a third of the old one. The timer was also set before the client
had fetched the configuration that a reply announced, so a client that was idle during the change had the same fault at any later time.

**Fix.** After a reduction, no retention ends until the previous one has passed. A pinned version compares its age with the current retention every second, without a request.

**Cost.** Space returns later, once. The catalog's part needs format 4, so reduce the retention only after an upgrade has ended.

**Left.** By reading, an upload whose input stalls across the reduction renews its shares at the old interval, and can fail without storing anything.

**Test.** `TestOpenVersionSurvivesAShorterRetention`, which failed in 10 of 10 runs without the catalog's part. It remained during an unended upgrade to 0.4.0; [this release has no such mode](../../decisions/one-predecessor.md) (`TestShorterRetentionEndsNoOpenRead`).

**Closed.** A test showed that failure of an upload. A stream now compares the time since its last renewal with the current interval every second (`TestShorterRetentionFailsNoStalledUpload`).
