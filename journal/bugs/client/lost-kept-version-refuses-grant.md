# A lost kept version refused every `grant create` of its prefix

**Found by** a tester (a model).

**Symptom.** A backup had a kept version of a renamed file that was destroyed later. After its restore, `grant create` exited with 4, although every current file was readable.

**Cause.** `grant create` opens each kept version that has no name statement.

**Fix.** The catalog omits the kept versions with a segment that is unconfirmed since a restore. Ignoring the errors in the client was rejected: each lost version would cost a timeout, and an outage would silently leave versions without statements.

**Cost.** One more read for each segment of a kept version.

**What remains.** If such a version is found later and undeleted, its recipient needs another `grant create`. A kept version that was lost without a restore still fails the command, which names it.

**Test.** `TestLostKeptVersionDoesNotPreventAGrant`.
