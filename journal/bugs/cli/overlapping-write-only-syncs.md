# Two overlapping write-only syncs made every later one fail

**Found by** a tester (a model).

**Symptom.** In a write-once bucket, each later run reported that the journal does not show the contents. Elsewhere it stored the files again, without their tags.

**Cause.** The journal had one session per key. The run that started later replaced it, and lost the commit.

**Fix.** Each attempt has its own file, named by its session. A success removes the file of the replaced version, and a refusal its own.

**Cost and what remains.** An attempt with an unknown outcome leaves about 150 bytes.

**Tests.** `TestOverlappingWriteOnlySyncsLeaveAUsableJournal`.
