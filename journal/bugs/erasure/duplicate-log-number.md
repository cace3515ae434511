# A purge left the shares of a second log with the same number

**Found by** the disk tester (a model). After `cp -a old/. data/`, a purge was confirmed while 13 servers still held the share.

**Cause.** The store identifies a log by its number, and ignored the second file with that number.

**Fix.** `Open` renames such a log to a new number, and then loads it as any other. A refusal was rejected: the store also reuses the number
of a log that is absent at its start, and the operator would have no safe way out.

**Cost.** None. **Test.** `TestLogsWithOneNumberAreAllServedAndErased`.
