# A copy onto its own key reverted a write, or let `mv` delete the key

**Found by** the gateway tester and the tester who tried public bug reports of other stores (a model).

**How it showed.** A PUT during `rclone touch` got 200 and was then undone. `aws s3 mv` of 9 MiB onto the same key succeeded, and deleted it.

**Cause.** The copy committed without a condition. Only CopyObject refused a copy that changes nothing.

**Fix.** Such a copy, also in parts, commits only if its source is still current. A completion that copies the whole key with the same metadata, or none, is refused.

**Cost.** 409 after a concurrent write. A multipart copy can no longer remove all metadata in place.

**Tests.** `TestGateway/copies-onto-source`.
