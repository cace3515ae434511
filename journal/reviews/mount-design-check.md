# Check of the mount's second design

A tester (a model) checked [the design](../decisions/mount.md) and its first implementation against the contract, with its own scripts on real clusters.

**Verdict.** Keep the design. It did not meet points 1, 2, 5 and 6, and its list of what cannot be met was incomplete.

| Subject | Finding | Outcome |
|---|---|---|
| The proofs for a pending version, an ignored close, a descriptor in transit and hidden holders | Valid. Omitting older processes of other groups is a decision about cost, not a proof. | Unchanged |
| The proof for a killed writer | Valid, but not for an opener that fails while it has the file | Its exit status now counts |
| A close in a signal handler; a killed producer of a pipe | Both publish a fragment, and no mount can tell | Added to the design and the manual |
| Point 1 | With two opens, only RELEASE saw a failed commit. An append waited for another job's. | [Fixed](../bugs/client/mount-second-design-gaps.md) |
| Point 2 | Five cases, in both directions | Fixed, except for a worker's file without `O_APPEND`, a SIGTERM inside `{ …; }`, and a killed appender beside another. Those are known issues. |
| Point 3 | Met. A discard after a kill is no recorded loss. `O_EXCL` succeeds on two mounts. | The first is intended, because the previous version must stay readable. The help states the second. |
| Point 4 | Met: 2,956 reads during overwrites and faults were whole and current | |
| Point 5 | The rename of a directory did not wait for requests in progress | Fixed |
| Point 6 | Directory times ignored later subdirectories and earlier deletions, and `rsync -a` lost them | Fixed, except for the deletions |

The tester has not seen the fixes of points 1, 5 and 6, nor the last ones of point 2.
