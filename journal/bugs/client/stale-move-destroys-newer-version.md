# A slow move to another bucket destroyed a newer version

**Found by** a tester (a model).

**Symptom.** Two overlapping `coset mv` and a put between them all succeeded, and no key had the newest version.

**Cause.** Only a move that shares segments checked that its source was still current. One that encodes again overwrote the destination unconditionally, and took the missing source for a success.

**Fix.** The commit of every move names its source, and `checkMoveSource` refuses it unless that is current.

**Cost and what remains.** The fix applies once the upgrade has ended. A move through S3 is a copy and a delete, and keeps this race, as at Amazon.

**Tests.** `TestCopyOfPurgedSourceIsRefused`.
