# A copy made a private file readable

**Found by** the tester who tried public bug reports of other stores (a model).

**How it showed.** After `rclone touch`, `coset get` wrote a file of mode 0600 as 0644.

**Cause.** S3 clients do not see the sealed mode, and a copy with new metadata kept only what they sent.

**Fix.** Every copy keeps the source's mode, also in parts.

**Cost.** None.

**Tests.** `TestGateway/copies-keep-file-mode`.
