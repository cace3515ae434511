# A command that was blocked on a pipe ignored SIGTERM

**Found by** the command-line tester (a model).

**Symptom.** `get KEY -` with a stalled reader, and `get` or `put` with an unopened named pipe, ran until a second signal.

**Cause.** The signal only cancels a context, which no blocking open or write observes.

**Fix.** Every command that calls the cluster gets 5 s after the signal, and its error message 1 s more. Then the process exits without it. Wrapping
each open and write was rejected, because it would miss listings and hung mounts.

**Cost.** A command that needs longer to clean up leaves what a killed one leaves, and says that the outcome of a write is unknown.

**Tests.** `TestInterruptedCommandEndsAlthoughItsOutputIsBlocked`.
