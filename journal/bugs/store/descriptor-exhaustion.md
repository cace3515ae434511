# Clients used up the voters' file descriptors

**Found by** the stress tester (a model). With a limit of 256 and 220 clients, every voter exited at its database's next flush.

**Cause.** The transport admitted 16,384 connections whatever the limit was. Dials, share files and three caches of open files had no such bound either.

**Fix.** The kernel assigns the lowest free descriptor, so a server closes an accepted socket whose number is in the top three eighths of the limit, and a dial
or share file in the top quarter (`internal/fdlimit`). That quarter stays free for the databases, also if the limit is lowered at run time. Each cache takes
a sixteenth. Rejected: a lower connection count, which bounds only one of the users.

**Cost.** A server refuses to start below 256 descriptors. One `getrlimit` per accept, dial and open. With the supplied systemd unit no threshold is reached.

**Limits.** If the whole system has no free file (`ENFILE`), or the limit is lowered below the descriptors in use, a voter refuses until a file is free. Its server keeps running, and it resumes
by itself with its database. No reserve prevents that, because any other process can take a file that this one closes.

**Test.** `TestConnectionsLeaveDescriptorsToTheCatalog`, and `TestVotersResumeAfterTheSystemHadNoFreeFile` for that refusal.
