# A recipient kept reading a file that was moved out of its prefix

**Found by** a tester of access (a model), before the release.

**Symptom.** An open `get` under a prefix grant completed more than three retentions after the move.

**Cause.** A move ended the old version like a delete, and a reader may extend the retention of a deleted version.

**Fix.** A move marks the old version's reference. A grant covers that version only while it also covers a key whose current version has the same sources, so a rename within the prefix ends no read.
A copy that is followed by a delete, as in S3, is still a delete: readers that are open may finish.

**Test.** `TestMoveOutOfThePrefixEndsAccessOfOpenReaders`.
