# A purge list skipped keys, and its exit code hid failures

**Found by** the command-line tester (a model).

**Symptom.** A line with a trailing space was dropped as a repetition, and its key stayed with exit code 0. A denied key after an unmatched line gave
exit code 3. `rm --dry-run` exited with 0 although its output failed.

**Cause.** Repetitions were dropped before the check for ambiguity. The first error decided the exit code. Errors of standard output were ignored. By
reading, a misspelt bucket on a line with a trailing space also gave exit code 3 with nothing purged.

**Fix.** Every line is checked, against every key that a part of its white space gives. A missing key or bucket decides the exit code last. Output
errors are returned. Text records are printed as they finish, so that a killed run keeps them. A list over 4 MiB gives exit code 2.

**Cost.** Two catalog reads for each trailing white space character.

**Tests.** `TestPurgeListRefusesEveryAmbiguousLine`, `TestDeniedKeyDecidesTheExitCodeOfAPurgeList`, `TestDryRunFailsIfItsOutputFails`.
