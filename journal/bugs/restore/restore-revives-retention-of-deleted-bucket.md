# A restore revived the default retention of a deleted bucket

**Found by** a tester (a model).

**Symptom.** A bucket got a retention after the backup, and was deleted and created again. After the restore, every write to it was locked for 10 years.

**Cause and fix.** The lock log had the setting and not the deletion, which now logs an empty one.

**What remains.** The restored bucket is versioned.

**Test.** `TestRestoreDoesNotReviveTheRetentionOfADeletedBucket`.
