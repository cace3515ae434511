# Two keys were downloaded to one file

**Found by** the command-line tester (a model).

**Symptom.** With a link `latest -> run-1` in the destination, `latest/x` and `run-1/x` overwrote each other, and the exit code was 0.

**Cause.** Nothing related the destinations of different keys.

**Fix.** A run claims each file that it writes or finds up to date, by inode and by resolved path without regard to case. A second key fails unless
its contents are equal. Refusing all links was rejected, since uploads follow them. No file system that ignores case was available for a test.

**Cost.** One map entry of 16 bytes for each file of a run.

**Tests.** `TestTwoKeysShareAFileOnlyWithEqualContents`.
