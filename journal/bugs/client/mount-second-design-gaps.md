# The mount's second design published fragments, lost logs and dated directories wrongly

**Found by** a tester (a model), before the release.

| Symptom | Cause | Fix | Test in `TestMount` |
|---|---|---|---|
| Another job's append published a killed job's overwrite | Any complete open outweighed a killed one | A killed overwrite is discarded | `killed_job_stores_nothing` |
| A kill before the first write, or a kill or `timeout` after a header, replaced the previous version | Only writers were tracked, and SIGTERM always meant a worker | [The rule](../../decisions/mount.md#a-killed-job) covers both | The same |
| The logs that a pool's workers had opened were discarded | A killed opener always counted | A worker's log is kept | `successful_job_keeps_its_file` |
| `tool >>log 2>>log` saw no failed commit | RELEASE of the first open committed | The close of the other open decides, or gets the error | `idle_open_reports_the_failure` |
| A `mkdir` beside the rename of an ancestor stayed under the old name | The rename did not wait for requests in progress | It waits | `rename_beside_new_entries` |
| A directory ignored keys after the first page, and lost the time that `rsync` had set | Subdirectories were not examined, and setting their time counted as a change | They are examined, and it does not | `directory_times` |

**Cost.** A mount renames one directory at a time. The first `stat` of a large directory lists each subdirectory.

**What remains.** A worker's file without `O_APPEND` is discarded. If two jobs append on one mount, the close of one stores the other's fragment.
