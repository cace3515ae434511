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
another `Put`, which copies the committed version under `IfMatch`.

FUSE sends a flush at every `close`, and the release comes too late to report an error. A commit at every flush would store an empty version
for `tool > file`, which a write-once bucket then keeps, and a partial one at every fork. So **a flush commits unless `/proc` shows that the
closing or the last writing process has another writable descriptor of the file**. The close of such a duplicate therefore succeeds before
the acknowledgement. Where `/proc` does not tell, every flush commits. As on a local disk, a killed program leaves what it has written, and one
that exits without `close` gets no error; only the mount's log has it.

`mkdir` stores an empty object under `name/`. A directory rename returns EXDEV, so `mv` copies and deletes.

## Measured

On `coset dev start` with 5 groups in memory, 32 cores, beside other work with a load average above 200. The times are only indications.

| Trial | Result |
|---|---|
| `samtools sort`, `index`, `view`; `bcftools view`, `index`; `tabix`; `cp -r`; `rsync -a --whole-file` | The checksums of a local disk, also without one group |
| 60 runs of `samtools view`, `sort`, `bcftools view`, `cp -r` and `rsync` during 100 overwrites, half of them without one group | Each gave the result of one whole version |
| A read 35 s after an overwrite, with a retention of 15 s | The opened version |
| 500 MiB, `cat` | 2.08, 1.53, 2.48 s |
| The same, `coset get - >/dev/null`, alternately | 2.03, 1.20, 1.12 s; through a pipe 2.45, 2.19, 1.68 s |
| Peak resident memory, with 500 MiB written and read, then 200 readers and 100 writers | 365 MiB, at a limit of 256 MiB plus 104 MiB for the runtime |

## What remains

- Timings on a quiet machine, `ls` of 100,000 files, the comparison with `rclone mount`, and a Snakemake workflow. The genomics tools were run by hand, not by a committed test.
- `ls -l` makes lookups for each file. A listing is held in memory, and refused above 1,000,000 entries.
- Modes and times are ignored, and the sealed ones are not shown, so `rsync -a` copies every file again. No checksum is sealed for `coset sync`.
- An append copies the whole file, so a log that is closed after each line costs quadratic time. Shared segments could avoid that.
- A file that is being written gives EBUSY on the same mount, not its previous version.
- A file hides a directory of the same name. Keys that are not valid paths are hidden. A listing logs both.
- Mounts by a user other than root, under a prefix grant, and on macOS are untried or absent.
