# One full disk blocked every purge

**Found by** the disk tester (a model), in two forms: a full server with a quarantined share, and a file system without a free inode. Each purge exited with 4.

**Cause.** A restoration from the quarantine that found no space failed its batch, which cancelled the purge's barrier. So did a move into the
quarantine. A compaction that could not create a log marked its source as unclean, although it had written nothing.

**Fix.** Without space a share stays where it is until the next sweep. A compaction that lacks space, quota or a descriptor is only unfinished; a write or
zeroing that fails still marks its own log. A damaged log may hold bytes that no entry locates. Without room for its rewrite, everything between its live records is zeroed in place.

**Cost.** None. If that zeroing fails too, the bytes may exist, and the purge rightly stays unconfirmed.

**Tests.** `TestQuarantineWithoutSpaceBlocksNoPurge`, `TestErasureIsConfirmedAlthoughNoLogCanBeCreated`, `TestDamagedLogOnFullDiskBlocksNoPurge`.
