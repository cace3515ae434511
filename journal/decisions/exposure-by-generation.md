# Exposed shares are counted by generation

A renewal reset the count of retired disks to 0, although [those disks alone decoded a file](../bugs/erasure/renewal-hides-exposed-generation.md). The options were compared by reasoning, not measured.

| Option | Result |
|---|---|
| Refuse a renewal above the bound | It still protects the other files, and the refusal misses a group that is removed afterwards |
| Never clear the count | True for free blocks, but a renewal at 6 disks could never end the warning that advises it |
| Keep the highest count of each round | A number cannot fall when one disk is destroyed, or rise when a down server is retired |
| **Keep the disks of each replaced generation (chosen)** | Exact under destruction, return, retirement and moves |

A replaced generation counts only above 12 indexes. No running server can add to it, so up to 12 reveal nothing.

Renewal removes old rows without overwriting them. Overwriting would double its writes, and achieve nothing on SSDs and copy-on-write file systems. So a second count is the union over all generations.
`doctor` warns when that exceeds the bound.

A standby's disk stays in the list, because it can leave at any time without a report. Only the leader's memory says that it runs, so the refusal to record its destruction can miss it after an election. Its next report undoes such a record.
