# `sync` and `put -r` stored another user's open file

**Found by** the command-line tester (a model).

**Symptom.** The first half of a file that another account was writing was stored with exit code 0. A write-once bucket then refused the complete
file.

**Cause.** Linux refuses a lease on another user's file, and that counted as "no writer". So did every file on a network file system.

**Fix.** The answer has three values. With an unknown writer, a file is refused until 15 minutes after its last write, and is then read twice. The
period counts from the modification time, so a file that was moved or copied with its time is stored at once. Other users' descriptors in `/proc` are
unreadable, and inotify reports only the close, so nothing tells a paused writer from a finished one. Waiting was rejected, because a run would hang
for as long as the sequencer writes.

**Cost.** A finished file of another user, or on a network or FUSE file system, is refused for 15 minutes unless `--min-age` is given, which `put -r`
now also takes. Still stored: the file of an undetectable writer that pauses for longer, or sets the time back. On macOS and Windows the period would
refuse every new file, so there it is 2 s of watching.

**Tests.** `TestFileWithUnknownWriterIsStoredOnlyWhenFinished`, `TestRefusedLeaseMeansUnknownWriter`.
