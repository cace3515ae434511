# One full disk blocked every purge

**Found by** the disk tester (a model), in two forms: a full server with a quarantined share, and a file system without a free inode. Each purge exited with 4.

**Cause.** A restoration from the quarantine that found no space failed its batch, which cancelled the purge's barrier. So did a move into the
quarantine. A compaction that could not create a log marked its source as unclean, although it had written nothing.

**Fix.** Without space a share stays where it is until the next sweep. A compaction that lacks space, quota or a descriptor is only unfinished; a write or
zeroing that fails still marks its own log.

**Cost.** None. A log that is damaged on a disk with no room for its rewrite still keeps a purge unconfirmed, since it may hold bytes that no entry locates
(`TestKnownBugDamagedLogOnFullDiskBlocksPurge`).

**Tests.** `TestQuarantineWithoutSpaceBlocksNoPurge`, `TestErasureIsConfirmedAlthoughNoLogCanBeCreated`.
