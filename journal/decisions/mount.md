# The mount

## Problem

Many genomics tools need a path. S3 mounts cannot pin a version, so after an overwrite they mix versions, truncate or refuse (issue 43).
`internal/mount` uses go-fuse 2.12.1, without cgo, and the public package. Alternatives without figures were rejected by reasoning, and not built.

## Reads

The kernel keeps one size and one page cache per inode. So all I/O is direct, the name and attributes of a file are never cached, and **an
inode does not change its version while it has a reader**. Each open costs a lookup and a pin. If the lookup finds another version, it returns
another inode with the same number, because `cp` skips a file whose number changes between `stat` and `open`.

| Alternative | Why not |
|---|---|
| One immutable inode per version, and ESTALE if the open finds another | The kernel retries once, so a frequent overwriter fails opens |
| Pin at the lookup | The audit log would record a read for each `stat` |
| The page cache | Read-ahead arrives out of order, and `sendfile` trusts the cached size |

**An inode has readers or writers, never both.** A reader once shared the inode of an idle writer. Its `fstat` then reset the kernel's size, from which
`O_APPEND` takes its offset, and the append was refused. Ignoring that offset would have left the writer's own `fstat` wrong. Now the later open gets
ESTALE, which the kernel answers with another lookup, and a rename updates every inode that is open for writing.

One file per 16 MiB of the memory limit has a stream with read-ahead, until it is idle for 2 s. The others fetch exactly what is requested.

## Writes

A writer streams into one `Put`. A refused write aborts it, so the old version stays and `close` fails too. A write after a commit starts
another `Put`, which copies the committed version under `IfMatch`. An `ftruncate` has [the same condition](../bugs/client/mount-descriptor-overwrites-replacement.md).

### The last close

FUSE sends a flush at every `close`, and the release comes too late to report an error. A commit at every flush would store an empty version
for `tool > file`, which a write-once bucket then keeps, and a partial one at every fork. So **a flush commits unless `/proc` shows that a
process still has a writable descriptor of the file**. The close of such a duplicate therefore succeeds before the acknowledgement, unless the
upload has already failed. [Checking only the closer and the last writer](../bugs/client/mount-commits-before-last-close.md) was wrong.

| Process | Descriptors that count |
|---|---|
| The closer, the opener, each writer, and a writer's ancestors that shared the file at its first write | All |
| Any other that has started since the open | Those without `O_CLOEXEC`. Otherwise a fork by another thread of a workflow engine would take the commit and its error from the writer's `close` |

The second row costs one `lstat` per process of the machine, at closes for which the first row finds nothing.

A flush commits too early if the key is open for writing twice on the mount, because `/proc` does not tell the opens apart; if the remaining holders
are in another PID or mount namespace or belong to another user; if they are in neither row; or if one forks and exits, or moves its descriptor, during the scan.

Only the last `close` gets the commit's error. A shell ignores it, and so does a program that exits without `close`; only the mount's log has it then.
That includes `sh -c 'tool > file'` in dash, which opens the file itself, whereas bash lets the child open it. In `command | cat > file`, `cat` closes last and reports it, but also stores the output of a killed `command`.
A background child that inherits the descriptor delays the commit until it exits.

### A killed writer

The kernel flushes the descriptors of a killed process like any others, so its partial file used to replace the acknowledged version.

| Option | Outcome |
|---|---|
| Store what was written, as a local disk does | The previous version is lost, a write-once bucket keeps the fragment and refuses the retry, and `coset watch` starts a pipeline on it |
| Store it only under a new name | Keeps the log of a killed job, but has the last two faults |
| **Store nothing after the last `fsync` or `close`** | Chosen. It is what a killed `coset put` does. The mount logs it, and a parent that still has the descriptor gets EIO. The log of a killed job is lost |

A flush aborts if `/proc` shows that a signal is ending the opener, a writer or such an ancestor while it has the file, or the last holder.
Another process that has written nothing may be killed without effect. A program that catches the signal and closes or exits stores
its file, and so does one whose exit code the mount cannot read: in another PID namespace, or setuid.

`mkdir` stores an empty object under `name/`. A directory rename returns EXDEV, so `mv` copies and deletes.

## Measured

On `coset dev start` with 5 groups in memory, 32 cores, beside other work with a load average of 160 to 300. The times are only indications.

| Trial | Result |
|---|---|
| `samtools sort`, `index`, `view`; `bcftools view`, `index`; `tabix`; `cp -r`; `rsync -a --whole-file` | The checksums of a local disk, also without one group |
| 60 runs of `samtools view`, `sort`, `bcftools view`, `cp -r` and `rsync` during 100 overwrites, half of them without one group | Each gave the result of one whole version |
| `test/interop`: those programs and a Snakemake workflow during overwrites, without a group and 2 servers; once with a group killed meanwhile | The files of a local disk |
| A read 35 s after an overwrite, with a retention of 15 s | The opened version |
| `close` with all servers stopped | EIO after 31 s; the old version remains |
| `ls` of 100,000 files; the target is 3 s | 1.99, 1.96, 1.54 s |
| 500 MiB, `cat FILE >/dev/null` | 1.17, 1.29, 1.25, 1.30 s |
| The same, `coset get KEY - >/dev/null`, alternately | 0.65, 0.49, 0.56, 0.65 s. **The mount reaches 47%; the target is 80%.** |
| The same, `coset get` through a pipe | 1.23, 0.94, 1.13, 1.12 s, of which the mount reaches 88% |
| The same, `dd` with blocks of 32 KiB, 128 KiB and 1 MiB, in a later run | About 2.4, 1.5 and 1.5 s, so a larger `st_blksize` would gain nothing |
| Peak resident memory, with 500 MiB written and read, then 200 readers and 100 writers | 365 MiB, at a limit of 256 MiB plus 104 MiB for the runtime |

## The sequential rate

**Roofline.** With direct I/O a program has one request in flight, so each costs, in series, two wake-ups, a copy into the reply and the kernel's copy into
the program. On busy cores that was 49 to 62 µs for 128 KiB, so one reader cannot exceed 2.1 to 2.7 GB/s; with 32 KiB, which htslib uses, 1.1 to 1.4 GB/s. `coset get` to
`/dev/null` makes neither copy. The FUSE loop is 12% of the mount's CPU time; the rest is TLS and decoding, as in `coset get`.

Commit 443f2310 has the designs. Two runs each on 500 MB, at a load average of 1,300, so the table has CPU times and the median request, not rates:

| Design | Median read of 128 KiB, µs | CPU-ms in the FUSE loop | CPU-ms of the mount | CPU-ms of the reader |
|---|---|---|---|---|
| **Copy into the reply** | 49, 62 | 150, 158 | 1,332, 1,677 | 50, 60 |
| Reply from the stream's buffer, without that copy | 123, 74 | 215, 181 | 1,433, 1,272 | 60, 50 |
| The same, with full read-ahead after 8 MiB | 136, 114 | 246, 243 | 1,978, 1,808 | 60, 60 |
| The same without that, through the page cache | 185, 146 | 281, 232 | 1,648, 1,422 | 330, 250 |

Saving the copy was a wrong guess. Probably the kernel, which copies page by page, is slower on cold memory than `memmove` is. Requests of 1 MiB cost as much per byte.
The small first read-ahead was another: in virtual time, an open-ended read of 300 MB reaches 93%, 97% and 101% of a whole-file read's rate, on links of
25, 10 and 1 Gbit/s with one-way delays of 0.25, 1 and 10 ms.

**On an idle virtual machine with 32 cores, the target of 80% is missed by far.** The suite `mount-reads-tmpfs`, in MB/s, as medians of three:

| Design | `cat`, in two rows of the suite | Reads of 32 KiB | `cp` to tmpfs | `coset get`: discarded; to tmpfs |
|---|---|---|---|---|
| **Copy into the reply** | 241, 309 | 196 | 185 | 2,933; 1,355 |
| Without that copy | 309, 332 | 146 | 250 | 2,659; 1,246 |
| The same, with full read-ahead | 315, 331 | 100 | 210 | |

That is 11% and 14% of `coset get`, and no faster than under load. Commit d5ae0bdf splits the time, on the same kind of machine. One run on 500 MB,
which `coset get` reads in 0.18 and 0.26 s:

| Request | Total, s | Median request, µs | In the handler, s | Of that, waiting for servers, s | Total with full read-ahead, s | The same through the page cache, s |
|---|---|---|---|---|---|---|
| 32 KiB | 1.41 | 64 | 0.11 | 0.03 | 1.27 | 1.79 |
| 128 KiB | 0.90 | 146 | 0.14 | 0.07 | 0.91 | 1.02 |
| 1 MiB | 0.69 | 1,027 | 0.13 | 0.03 | 0.69 | 0.96 |

So the fetches keep up, and over 80% of the time is outside the handler: about 35 µs per request and 1 ms per MiB, in the kernel and the FUSE library. That is twice or three times
the cost on busy cores, and bounds one direct reader at about 0.9 GB/s there. Why the suite's rates are half of this run's is not explained.

- An `st_blksize` of 1 MiB would gain `cat` 30% on loopback. It is not set, because Python would fetch 1 MiB for each small random read, and behind a lab's link nothing is gained.
- Reaching 80% needs the kernel's copies to run in parallel, ahead of the reader. The page cache's read-ahead of 128 KiB is too short for that, and only root can raise it. Pushing pages with
  `FUSE_NOTIFY_STORE` from several threads could do it. It is not built, and its pages would be outside the memory limit and outlast a revoked grant.

Beside `rclone mount` 1.60 on MinIO, with 500 MB at a load average of 200 to 300, as medians of three with their ranges:

| Work | `coset mount` | `rclone mount` | Advantage; the target is 2 |
|---|---|---|---|
| `cat`, MB/s | 292 (287 to 422) | 178 (126 to 202) | 1.64 |
| Reads of 32 KiB, MB/s | 247 (235 to 288) | 168 (154 to 171) | 1.47 |
| `samtools view` of 1,000 bases, ms | 61 (57 to 71) | 118 (114 to 139) | 1.93 |

## What remains

- The sequential rate, and the comparison with `rclone mount` on an idle machine.
- `ls -l` makes lookups for each file. A listing is held in memory, and refused above 1,000,000 entries.
- Modes and times are ignored, and the sealed ones are not shown, so `rsync -a` copies every file again. No checksum is sealed for `coset sync`.
- An append copies the whole file, so a log that is closed after each line costs quadratic time. Shared segments could avoid that.
- A file that is being written gives EBUSY on the same mount, not its previous version.
- A file hides a directory of the same name. Keys that are not valid paths are hidden. A listing logs both.
- Mounts by a user other than root, under a prefix grant, and on macOS are untried or absent.

## On a quiet machine

At 4d0618f1 on 32 vCPUs, with the suites `mount-reads` and `mount-listing`. Cells are medians and ranges of 3 alternating runs. The advantage over rclone that a loaded machine showed is mostly gone.

| Work | `coset mount` | Comparison | Ratio; target |
|---|---|---|---|
| `cat` of 1 GB, MB/s | 270 (243 to 296) | rclone on MinIO: 247 (239 to 252) | 1.09; 2 |
| Reads of 32 KiB, MB/s | 132 (86 to 141) | rclone: 245 (238 to 248) | 0.54; 2 |
| A region query, ms | 33 (31 to 34) | rclone: 45 (44 to 56) | 1.35; 2 |
| A copy to tmpfs, MB/s | 199 (192 to 262) | `coset get`: 1,343 (1,168 to 1,396) | 0.15; 0.8 |
| `ls` of 100,000 files, s | 1.08 (1.02 to 1.10) | | Under 3 s |

A repeated `coset find` over those files took 0.49 s (0.44 to 0.54).
