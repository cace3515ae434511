# A purge was confirmed by a search that preceded it

**Found by** the developer of the share store (a model), as a cost of [the search](added-file-outlasts-purge.md).

**Symptom.** One server's share directory had 900,000 files. A log was copied into it after a purge, and the next purge exited with 0.

**Cause.** A search of over 1 s stood for ten times its duration. It also held the maintenance lock throughout, for which erasures,
replacements and reads of damaged shares wait.

**Fix.** A search counts only for the requests that first arrived before it began. Calls during a search are refused, and the client repeats them.
The directory is listed and compared without the lock, and only the files that look unknown are compared again under it. An added file is
remembered, because its search can outlast the client's call.

| Share files (hard links on ext4, cached, on an overloaded machine) | Search | Longest wait for the lock | Longest read or write |
|---|---|---|---|
| 1.5 million (3 TB), before, one run | 7.6 s | 7.6 s | 0.22 s |
| 4.8 million (10 TB), before, one run | 29 s | 29 s | 0.38 s |
| 4.8 million, after, three runs | 13 s | 0.04 to 0.05 s | 0.07 to 0.41 s |

The first version took 32 to 43 s, which exceeds the client's default timeout. It parsed every name with `Sscanf`, and grew its map.

**Cost.** Each purge waits for up to two searches per page of segments; concurrent purges share them. An uncached directory on a hard disk was not
measured, and may need a longer `--timeout`. The refusal says so.

**Test.** `TestEachPurgeNeedsOneSearchAfterItsStart`, `TestSearchForAddedFilesDelaysNoOtherWork`.
