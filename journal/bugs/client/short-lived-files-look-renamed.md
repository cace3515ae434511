# Short-lived files counted as renamed

**Found by** a tester (a model), by reading.

**Symptom.** A listing of several pages had files that were written and deleted while it ran. Beside a steady supply of such files of one size, a recursive command failed after 100 rounds.

**Cause.** Any write of a deleted version's size counted as its rename, also its own.

**Fix.** `changelog.RenameDetector` has the rule for both. A move is a delete and a write with the same time. An S3 move needs a write of that size to another key that still exists, after the version's own write and before its delete.
After its first round, a recursive command follows only those, and a move only to its destination.

**Cost.** A listing keeps the keys that are written while it runs.

**What remains.** "Write the next file, then delete the last" has the changes of an S3 move if their sizes are equal, so a listing may have the deleted one. A recursive command follows such changes for 50 rounds, and then only moves.
So it omits, without an error, a file that an S3 client moves before each of 51 visits. Failing instead would fail every command beside such a writer. Only an identity of the file in the log can tell the two apart.

**Tests.** `TestListAllOmitsDeletedFilesThatWereNotRenamed`, `TestTrackerEndsBesideShortLivedFilesOfOneSize`.
