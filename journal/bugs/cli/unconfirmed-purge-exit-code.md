# An unconfirmed purge was reported as complete

**Found by** the command-line tester (a model).

**Symptom.** While a server with a share was down, a dry run said "already purged", and after the bucket's deletion the purge exited with 3.

**Cause.** The dry run ignored unconfirmed segments, and a missing bucket ended a purge at once.

**Fix.** The dry run lists unconfirmed purges. The catalog purges and confirms in a deleted bucket while it has retained or unconfirmed segments, and
the client asks every server even if the bucket is missing. Refusing the bucket's deletion was rejected: it would not cover a key that is deleted with
its bucket and purged afterwards.

**Cost.** The catalog's part needs format 4. A misspelt bucket gives exit code 4 while a server is down.

**Tests.** `TestUnconfirmedPurgeNeverExitsWithCode3`, which also examines the servers.
