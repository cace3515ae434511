# Two runs of `sync` for one large file both failed

**Found by** the command-line tester (a model).

**Symptom.** Both exited with 1, "upload has no part", and the key did not exist.

**Cause.** They continued the same unfinished upload, replaced each other's parts, and completed with outdated part IDs.

**Fix.** A missing part or upload is a conflict, after which the run compares again and keeps the parts that have the right checksum. From its third
attempt it uses an upload of its own, so that runs with different files end too.

**Cost.** An interrupted third attempt is not continued; its upload expires.

**Tests.** `TestConcurrentSyncsOfOneUploadAllSucceed`.
