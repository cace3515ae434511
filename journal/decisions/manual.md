# A shorter manual

## Problem

The manual and the README had grown to 52,500 words (`wc -w`). Speed figures stood on seven pages, some for a throttle that no longer existed, and the terms were
defined only on a developers' page. Where two pages described one behavior, they disagreed.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Grouping by reader | A table in the README | A directory for each reader: it breaks the released pages' paths, which error messages cite. |
| Figures that were not measured again | They stay, marked as an earlier release's, unless the mechanism was replaced. Then they go to [earlier-figures.md](../reviews/earlier-figures.md). | Removing them all leaves no comparison with MinIO. |
| Rules that only a package's maintainer needs | A README in that package, under the same link check | Deleting them loses their reasons. The journal is not kept current. |
| Tuning constants | Only in the code | The library's page and reads.md each had their own values for hedging and read-ahead. |

Most of the reduction is text that moved, to those READMEs and to the journal. The proofs, formats and runbooks are as long as before.
