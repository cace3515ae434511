# A descriptor of a replaced file overwrote its replacement

**Found by** a tester of the mount (a model), before the release.

**Symptom.** `mv f.new f` succeeded on a mount while `sort -o f` was reading its input. `sort` then replaced the new file, without an error. After `rm f`, it created the key again.

**Cause.** A descriptor with no upload in progress does not block a rename or a delete. Its `ftruncate` to 0 bytes started a `Put` without a condition.
So did an open of `/proc/PID/fd/N` with `O_TRUNC`, for which the kernel makes no lookup.

**Fix.** Every upload that starts after the open has `IfMatch` on the descriptor's version, as an append already had. So has an open with `O_TRUNC` of an inode that no directory entry refers to.
A later `write`, `fsync` or `close` fails, and the key is unchanged. A rename creates a version, so the inode records it: a descriptor follows the renames of its own file on the same mount.

**What remains.** An open with `O_TRUNC` by name is a `put` that commits at the close, so it replaces what another client has stored meanwhile. That is intended.
The mount's second design also refuses an open of `/proc/PID/fd/N`, and an `ftruncate` to the size that the descriptor last saw, after another client's change.

**Tests.** `TestMount/stale_descriptor_changes_no_key` and `TestMount/descriptor_follows_its_rename`.
