# A file that was copied into a running store outlasted a confirmed purge

**Found by** the developer of the share store (a model).

**Symptom.** Old logs or share files were copied back while the server ran. A purge was confirmed, and the bytes stayed until a restart.

**Cause.** The confirmation consulted only the index.

**Fix.** It also compares the directory with the index. An unknown file refuses the confirmation and asks for a restart; adopting it was rejected, because the store may have reused a log's number.
A sealed log with another modification time, or an unsealed one with a record that has no entry, is scanned and rewritten.

**Cost.** Each confirmation lists the directory and scans the unsealed logs. A pause between slow searches [let purges miss files](purge-reuses-earlier-search.md), and was removed.

**Test.** `TestFileAddedToRunningStoreKeepsPurgeUnconfirmed`, `TestLogOverwrittenByOlderCopyIsErasedAgain`.
