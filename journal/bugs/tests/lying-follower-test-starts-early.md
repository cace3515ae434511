# A test of a lying follower panicked in its setup

**Found by** a developer with `.ci/run` (a model).

**Symptom.** `TestOneLyingFollowerCannotDecideALookup` once dereferenced an empty reply.

**Cause.** It copies the stamp of one follower. By reading, that follower did not yet have a lease, and rightly served nothing.

**Fix.** The setup waits for that follower, within the test's unchanged timeout. The assertions are the same.

**Cost.** None.

**Test.** That test
