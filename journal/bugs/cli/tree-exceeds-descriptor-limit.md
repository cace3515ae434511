# `put -r` and `sync` ran out of file descriptors

**Found by** the command-line tester (a model).

**Symptom.** With `ulimit -n` of 512 or less, files failed with EMFILE, or the command said that servers did not answer.

**Cause.** It ran 512 transfers at any limit.

**Fix.** The open files get at most a quarter of the limit.

**Cost.** Fewer parallel small files below a limit of 6,144. The limit must still admit the connections to the servers.

**Tests.** `TestTreeTransfersStayWithinTheDescriptorLimit`.
