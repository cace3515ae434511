# A low descriptor limit looked like silent servers

**Found by** a tester of the command line (a model).

**Symptom.** With `ulimit -n 64`, `put` said that servers did not answer, and `doctor` advised to replace them.

**Cause.** A connection that fails with `EMFILE` counts as an unreachable server, and the summaries omit each server's error.

**Fix.** After such a connection, `status` and every failed command name `RLIMIT_NOFILE`. A minimum limit was rejected, because `get` and `ls` worked with 64.

**Cost.** None.

**Test.** `TestFailedCommandNamesTheDescriptorLimit`
