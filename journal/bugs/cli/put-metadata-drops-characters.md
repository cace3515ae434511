# `put --metadata` shortened values

**Found by** the command-line tester (a model).

**Symptom.** A final double quote, or everything after a line break, was missing from the sealed value. Also, `sync` read back a modification time
after the year 2262 as milliseconds.

**Cause.** pflag's `StringToString` trims quotes and reads one CSV record. The time was parsed as a `time.Duration`, which overflowed.

**Fix.** A single pair is literal. A list must be exactly one CSV record. A time in the form that `sync` writes is always seconds.

**Cost.** Malformed lists give exit code 2.

**Tests.** `TestPutSealsMetadataUnchangedOrRefusesIt`, `TestSealedModificationTimeIsExactInEveryYear`.
