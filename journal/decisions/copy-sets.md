# How a purge finds the copies that were encoded again

**Problem.** A purge knew only the references of shared segments. Testers got "erasure: confirmed" beside a readable copy after 1,000 copies, across buckets, and after `aws s3 mv` of 20 MB.

The options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Lift the limit of 1,000 references, and share more | Covers neither other buckets nor parts. Every use of the references would need pages. |
| Each copy stores the names of its ancestors | A file that is renamed after its copy was made no longer leads to the copy. A key such as `inbox/upload.bam` joins unrelated patients. Each copy of a popular file writes 1,000 names. |
| One edge from each copy to its source | A purge must walk chains of dead versions, of any length. |
| One family for all copies, in both directions | A recipient could never confirm the erasure of its own copy. The purge of a cohort's file would demand that of every patient in it. |
| **Sets, with a direction** | Chosen. |

**Design.** A set stands for one file, and has its names. Its members are everything that has bytes of it. A move, a rewrite, an append and a whole copy within the bucket stay the same file, so 10,000 renames add
names but no sets. Any other copy joins all sets of its source, so no purge walks a chain. A name is a record of the tables for former and purged keys, with the set's ID in place of a segment's. So the purge step, the
dry run and clients of 0.5.0 needed no new mechanism.

A copied part is recorded by its own mutation before its transfer. At the completion it would be too late: the unfinished upload has the bytes, and 10,000 sources would be resolved in one entry.
A commit whose source was purged meanwhile is refused. The leader checks that the caller may read the source, or any lab could block any purge.

**Cost.** Five records for each side of the first such copy, one more log entry for each copied part, and one read for each shared copy, each delete, each death of a last source and each end of an upload. A lab that may read a file can keep its
purge unconfirmed, by keeping a copy; that is the purpose.

**Limits.**
- Copies that release 0.5.0 encoded again have no record, and neither have those of its clients and gateways. Rewrites of any client have one.
- An S3 move across buckets is a copy and a delete. A lab's delete of a version, also by its ID, makes that lab's last whole copy of it the same file.
  If the lab copies it again between the two, the purge of the new name misses the earlier copies. The requests equal those of a copy that is followed by a move, and treating every copy as moved would
  keep all recipients from confirming an erasure. The purge of a later name of the new key misses them too, if that was copied or renamed before the delete. That of the old name finds every copy.
- A copied part that is replaced, or not selected, still counts.
- A copy that a restore brings back from the lock log joins a set only if it has one source, and the restored catalog has that.

**Tests.** `TestPurgeNamesEveryDescendant` compares random copies of every kind with a model.
