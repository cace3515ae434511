# The mount

## Problem

Many genomics tools need a path. S3 mounts cannot pin a version, so after an overwrite they mix versions, truncate or refuse (issue 43).
`internal/mount` uses go-fuse 2.12.1, without cgo, and the public package. The alternatives below were rejected by reasoning; none was built.

## Reads

The kernel keeps one size and one page cache per inode. So all I/O is direct, the name and attributes of a file are never cached, and **an
inode does not change its version while it has a reader**. Each open costs a lookup and a pin. If the lookup finds another version, it returns
another inode with the same number, because `cp` skips a file whose number changes between `stat` and `open`.

| Alternative | Why not |
|---|---|
| One immutable inode per version, and ESTALE if the open finds another | The kernel retries once, so a frequent overwriter fails opens |
| Pin at the lookup | The audit log would record a read for each `stat` |
| The page cache | Read-ahead arrives out of order, and `sendfile` trusts the cached size |

One file per 16 MiB of the memory limit has a stream with read-ahead, until it is idle for 2 s. The others fetch exactly what is requested.

## Writes

A writer streams into one `Put`. A refused write aborts it, so the old version stays and `close` fails too. A write after a commit starts
another `Put`, which copies the committed version under `IfMatch`. An `ftruncate` has [the same condition](../bugs/client/mount-descriptor-overwrites-replacement.md).

FUSE sends a flush at every `close`, and the release comes too late to report an error. A commit at every flush would store an empty version
for `tool > file`, which a write-once bucket then keeps, and a partial one at every fork. So **a flush commits unless `/proc` shows that the
closing or the last writing process has another writable descriptor of the file**. The close of such a duplicate therefore succeeds before
the acknowledgement. Where `/proc` does not tell, every flush commits. As on a local disk, a killed program leaves what it has written, and one
that exits without `close` gets no error; only the mount's log has it.

`mkdir` stores an empty object under `name/`. A directory rename returns EXDEV, so `mv` copies and deletes.

## Measured

On `coset dev start` with 5 groups in memory, 32 cores, beside other work with a load average of 160 to 300. The times are only indications.

| Trial | Result |
|---|---|
| `samtools sort`, `index`, `view`; `bcftools view`, `index`; `tabix`; `cp -r`; `rsync -a --whole-file` | The checksums of a local disk, also without one group |
| 60 runs of `samtools view`, `sort`, `bcftools view`, `cp -r` and `rsync` during 100 overwrites, half of them without one group | Each gave the result of one whole version |
| A read 35 s after an overwrite, with a retention of 15 s | The opened version |
| `close` with all servers stopped | EIO after 31 s; the old version remains |
| `ls` of 100,000 files; the target is 3 s | 1.99, 1.96, 1.54 s |
| 500 MiB, `cat FILE >/dev/null` | 1.17, 1.29, 1.25, 1.30 s |
| The same, `coset get KEY - >/dev/null`, alternately | 0.65, 0.49, 0.56, 0.65 s. **The mount reaches 47%; the target is 80%.** |
| The same, `coset get` through a pipe | 1.23, 0.94, 1.13, 1.12 s, of which the mount reaches 88% |
| The same, `dd` with blocks of 32 KiB, 128 KiB and 1 MiB, in a later run | About 2.4, 1.5 and 1.5 s, so a larger `st_blksize` would gain nothing |
| Peak resident memory, with 500 MiB written and read, then 200 readers and 100 writers | 365 MiB, at a limit of 256 MiB plus 104 MiB for the runtime |

## What remains

- The sequential rate, which has not been profiled. The mount's read-ahead starts small, and it copies each byte twice more than `coset get`.
- Timings on a quiet machine, the comparison with `rclone mount`, and a Snakemake workflow. The genomics tools were run by hand, not by a committed test.
- `ls -l` makes lookups for each file. A listing is held in memory, and refused above 1,000,000 entries.
- Modes and times are ignored, and the sealed ones are not shown, so `rsync -a` copies every file again. No checksum is sealed for `coset sync`.
- An append copies the whole file, so a log that is closed after each line costs quadratic time. Shared segments could avoid that.
- A file that is being written gives EBUSY on the same mount, not its previous version.
- A file hides a directory of the same name. Keys that are not valid paths are hidden. A listing logs both.
- Mounts by a user other than root, under a prefix grant, and on macOS are untried or absent.
