# One voter wrote the backup unconfirmed

**Found by** a reader of the manual (a model).

**Symptom.** A voter with a wrong state, or a lying one, gave a backup that passed its checksum.

**Cause.** The client asked one voter.

**Fix.** The client opens sessions on two voters with a random marker, and has that committed. Each takes its snapshot at that log entry, and the client compares the streams. The marker also proves that the state is new.
A first attempt started two plain backups at once. On loopback they had the same log index in 21 of 30 tries when idle, and 13 of 30 with 16 writers.

**Cost.** Twice the transfer, and one method. A backup needs a catalog that commits, and one lying voter can make it fail. Before format 4, and for an earlier client, one voter still writes it.

**Test.** `TestOneLyingFollowerCannotWriteABackup`.
