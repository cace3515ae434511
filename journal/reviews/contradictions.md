# Decisions on 36 contradictions in the manual of 0.5.0

A model listed the contradictions, and another settled them by reading the code and its tests. Nothing was run for them. "Known issue" means that the promise stays, and the [README](../../README.md#known-issues) lists the bug.

| | Subject | Decision |
|---|---|---|
| 1 | Upgrade by groups, or by a rolling restart | Both are right from 0.5.0 on, because the repair protocol is unchanged. `TestUpgrade` goes by groups, so a rolling restart across releases is untested. |
| 2 | When to replace clients | Those of 0.5.0 and 0.6.0 work throughout, as in `TestUpgrade` and `TestGatewayWritesBeforeTheUpgradeHasEnded`. Only earlier ones go first. |
| 3 | A dead server delays no write | A dead voter does. library.md says so, and the length of the wait is a known issue. |
| 4 | The changelog calls four S3 bugs fixed | It now says that cases remain. They are known issues. |
| 5 | The settings prevent joined versions | Known issue. The README and labs.md name it. |
| 6 | The known issues omit stated limits | They now list them. |
| 7 | A mount stores no fragment | Mostly fixed. labs.md names the remaining known issues. |
| 8 | The catalog survives a group plus 2 unaided | Fixed for acknowledged puts. The cold start, and a loss during a replacement, are a known issue. |
| 9 | At most one catalog serves | Known issue. The promise names its two assumptions. |
| 10 | Old contents after a restore | P2 stays. The loss exceeds P1, reads refuse until an administrator accepts it, and it is a known issue. |
| 11 | Statistical independence | P3 stays. The default generator is a known issue, and the README says that sizes and offsets depend on the genome. |
| 12 | Local repair stays in its group | Its shares do, and a group can repair alone (`TestGroupRepairsSingleLossWhenNoOtherGroupAnswers`). terms.md is corrected. |
| 13 | One masked value crosses groups | True of the repair's shares. repair.md names the pads and projections. The key on trunks is a known issue. |
| 14 | Only rank k rebuilds a file | P5 stays. 13 servers with a past reader's key are a known issue. |
| 15 | Repair raises the p99 by a sixth | repair.md now has the measured quarter. The worse runs are a known issue. |
| 16 | A rebuild ends within 72 hours | That is an aim, and missing it is a known issue. |
| 17 | The `write` grant erases tags | [Fixed](../bugs/catalog/writer-erases-kept-tags.md) for kept versions. Those of current ones are a known issue. |
| 18 | No grant deletes a locked version | versioning.md names governance mode, as S3 defines it. |
| 19 | Nothing changes after an error | `Copy` returns the stored version with the error of a move's delete. library.md says so. |
| 20 | The exit codes 1 and 5 of a purge | versioning.md was right. labs.md and cli.md are corrected. |
| 21 | Confirmed erasure | The servers confirm it, not the medium. The pages say so, and the remaining names are a known issue. |
| 22 | No lab can avoid a read record | It cannot avoid some record of the version. The rest is a known issue, and the changelog says so. |
| 23 | When a voter is replaced | consensus.md was right. operations.md is corrected. |
| 24 | The map never affects secrecy; only a lab sees its files | terms.md is corrected. A false map can lower k, but not the bound of P3. |
| 25 | Shares have format 2 and never change | integrity.md and terms.md now cover extents and renewal. |
| 26 | Every byte is verified | The promise stays. Share format 1 is a known issue, and the README's limit speaks of buckets. |
| 27 | 12 servers learn nothing | operations.md names threshold 6, which still meets the brief. |
| 28 | No rule depends on a gateway's memory | Memory only avoids a refusal. s3.md is corrected. |
| 29 | bcftools 1.16 passes | s3.md says that it hides failures, and that no later version has been run. |
| 30 | Which servers a write awaits after a restore | Three fifths of the keepers. catalog.md says so beside the blocked buckets. |
| 31 | A delete needs 39 servers | Still true (`markDelete`). catalog.md has it. |
| 32 | A prefix grant covers later versions | Clients of 0.4.0 cannot connect. labs.md has the step after a restore. A refused renamed file is a known issue. |
| 33 | A reset within 1 s or 2 s | 2 s: one for the file's reload, and one for the check. s3.md is corrected. |
| 34 | Limits only for 512 MB | They are proportional, except for the connections. s3.md says so. |
| 35 | The larger error patterns | code.md has the figures, from [the journal](../decisions/wrong-shares.md). |
| 36 | 50 or 90 TB per group | File bytes and share bytes. planning.md gives both. |
