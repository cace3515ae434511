# One withdrawn key stopped sync, or made it replace the other files

**Found by** a tester (a model).

**Symptom.** With the read grant, each run exited with 5 and stored no new file. Under a prefix grant, it uploaded unchanged files again, which dropped their tags.

**Cause.** The read of a withdrawn version is refused like a missing grant. `sync` took one refusal for that of the whole tree, and then compared every key with a journal that lacked them.

**Fix.** After a refusal, `sync` looks at the summary, and treats a withdrawn version as purged. It replaces a version that its journal lacks only after the read of that very key was refused, which also covers a read grant for part of the tree.

**Cost and what remains.** One more lookup after each refusal.

**Tests.** `TestKeyThatSyncCannotReadLeavesTheOtherFilesAlone`.
