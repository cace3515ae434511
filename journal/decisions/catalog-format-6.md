# Catalog format 6, and the end of the rolling upgrade from 0.4.0

**Problem.** Many fixes change what a Raft entry stores or refuses, and voters of 0.5.0 apply the same log during an upgrade.

**Choice.** One new format, catalog 6, gates every such change (`HasFormat6`). The store, share and trailer formats stay: no known bug needs them to change.
The wire identifier is `coset/4`, so that servers refuse a server of 0.5.0 after the end of the upgrade.

**The guard.** The state tests of 0.5.0 recorded 180 logs with 47,309 commands, and the digest of their results and records. `TestFormat5LogsGiveTheStateOfThePreviousRelease`
replays them. It catches a fix that forgets its gate only if those tests reach the rule, so `make upgrade` also compares the states of running voters of both releases.

**Format 4.** Its branches are gone: about 100 checks, the repair plans without collectors, and the writer of parts as segments. Two ways were open for its data.

| Option | Result |
|---|---|
| Let a voter load format 4, and raise it with the first entry | Rejected. Entries before that one would need the removed rules, and skipping them loses acknowledged writes. |
| Convert the applied state offline, as for formats 1 to 3 | Chosen. The migration already refuses a log with an unapplied change. |

The migration had used the binding of a store to its catalog to tell that a server had run since. Release 0.4.0 binds its stores too, so that no longer works.
A first attempt used the stored configuration, which a cluster that never changed its own does not have. Now the arbiter record shows that a server has run under format 5,
and a marker that it has not started since an install.

**Cost.** Clients of 0.4.0 cannot connect. A killed cluster of 0.4.0 must start and stop cleanly once before its migration.
