# An idle Arrow file joined two versions after a second HEAD, or if it was small

**Found by** the gateway tester and a reviewer (both models).

**Symptom.** Arrow paused beyond the retention after an overwrite, and then got bytes of the new version. Before the overwrite, it had called `get_file_info` on its open file, or counted the rows of a listed Parquet file under 64 KiB.

**Cause.** The guard forgot a paused read after any further opening, even of the same version. It also forgot a complete read that had started with a listing, and the footer of a small file is all of it.

**Fix.** A pause ends an unfinished read only once the program has opened another version. For Arrow, that holds for a complete read and for a HEAD too.

**Cost.** An interrupted download stays on record for a day even if its repetition succeeds. After an overwrite, that program's ranges get 412 until it opens or lists the key.

**Test.** `TestPausedReadIsRefusedUntilAnotherVersionIsOpened`.

**Still open.** Another client's second pass over a file that it has read completely (`TestKnownBugSecondPassAfterRetentionJoinsVersions`). A new process sends the same request, and [refusing it](suffix-range-refused.md) broke plain use.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
