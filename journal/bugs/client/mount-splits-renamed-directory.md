# A mount split a directory that it was renaming, or restored its subdirectories

**Found by** a tester (a model), before the release.

| Symptom | Cause | Fix | Test in `TestMount` |
|---|---|---|---|
| The rename failed with EBUSY, and left most files under the new name | Open files started their uploads meanwhile, which stopped the moves and their undo | Writes below the directory wait for the rename | `rename_beside_a_growing_file` |
| SIGTERM left the files under two names, with exit code 0 | It canceled the moves and their undo | The mount completes the rename first | `stop_waits_for_a_rename` |
| A subdirectory existed again after its `rmdir` | Requests under the new name did not wait for the last step, which stores the markers with the times | They wait | `rename_beside_rmdir` |

**Cost.** Those writes, and the mount's exit, are delayed until the rename ends.

**What remains.** A crash, or a failure of both the moves and their undo, left the keys under two names, until a [later fix](mount-crash-splits-renamed-directory.md).
