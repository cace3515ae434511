# `put` stored a mix of old and new contents

**Found by** the command-line tester (a model).

**Symptom.** A writer that restored the modification time, or wrote to dirty pages of a shared mapping, changed a file during a put that exited with
0.

**Cause.** `put` compared only size and modification time.

**Fix.** Every read also checks the change time, and starts only when a further change would get a new one. A file that may have a writer, or whose
file system has no dependable change time, is read twice, and different passes fail the upload before its commit. A retry must also give the same
bytes.

**Cost.** The second read. A `chmod` or a rename of the file now fails a put, as it did a sync.

**Tests.** `TestChangeThatKeepsTheFileTimesFailsTheUpload`, `TestRestoredModificationTimeDoesNotHideAChange`.
