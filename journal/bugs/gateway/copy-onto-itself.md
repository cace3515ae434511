# A copy onto its own key reverted a write, or let `mv` delete the key

**Found by** the gateway tester and the tester who tried public bug reports of other stores (a model).

**How it showed.** A PUT during `rclone touch` got 200 and was then undone. `aws s3 mv` of 9 MiB onto the same key succeeded, and deleted it.

**Cause.** The copy committed without a condition. Only CopyObject refused a copy that changes nothing.

**Fix.** Such a copy, also in parts, commits only if its source is still current. A completion that copies the whole key with the same metadata, or none, is refused.

**Cost.** 409 after a concurrent write.

**Later.** That refusal made samtools fail on s3fs-fuse, which copies a file onto itself when it is closed a second time. The [mark of a move](self-move-with-metadata.md) now covers a copy
that changes nothing. Only a tool that may be moving is still refused, and only if it would remove all metadata.

**Tests.** `TestGateway/copies-onto-source`.
