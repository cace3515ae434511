# A resumed upload lost its tags

**Found by** a tester (a model).

**Symptom.** After `ResumeUpload`, the completion of an upload from `CreateTaggedUpload` succeeded without tags, so a search by tag missed the file.

**Cause.** The tags are entries of the upload's sealed metadata. `ResumeUpload` replaced that by its argument, and a client without the read grant cannot see what it lacks.

**Fix.** The ID of a tagged upload ends in a fixed suffix. `ResumeUpload` ignores metadata without tags for such an ID, so the completion reads the stored ones, or fails. `ResumeTaggedUpload` supplies them without the read grant.

**Cost and what remains.** Such an ID has 48 random bits beside its microsecond. An upload that 0.5.0 created has no suffix, and can still lose its tags this way.

**Tests.** `TestResumedUploadKeepsItsTagsOrFails`.
