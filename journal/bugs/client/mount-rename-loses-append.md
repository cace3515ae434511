# After a rename, a mount lost an append whose close had succeeded

**Found by** a tester (a model), before the release.

**Symptom.** A job had created a log with `>>` and still had it open when the log or its directory was renamed. Its close then overwrote a line that another mount had appended, or failed with ESTALE.
The close of a second job on the same mount stored nothing.

**Cause.** `redirectDraft` turned every draft into an overwrite, even if the destination did not exist.

**Fix.** The draft keeps its kind if the destination does not exist. The rename of such a log onto an existing key fails with EBUSY, because the draft cannot both replace that key and follow its later appends.

**Cost.** That refusal, until the log's first `fsync` or close. A file that was opened with `O_EXCL` or without `O_TRUNC` fails at its close if another client has created the new name meanwhile, as it does without a rename.

**Test.** `TestMount/renamed_log_stays_an_append`.
