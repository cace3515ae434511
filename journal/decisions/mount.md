# The mount

## Problem

Many genomics tools need a path. S3 mounts cannot pin a version, so after an overwrite they mix versions, truncate or refuse.
`internal/mount` uses the raw interface of go-fuse 2.12.1, without cgo, and the public package. Alternatives without figures were rejected by reasoning, and not built.

Testers found over 20 bugs in the first design (release 0.5.0), and each fix of its last close moved the bug. The second design has this contract:

1. A version is published only at `fsync`, at a write with `O_SYNC`, or at the last close. Once that has returned, it is durable and no open returns the older one.
2. A killed job leaves the previous version. A program that succeeds keeps its file, whatever happens to its workers or its pipe.
3. What can be known early fails early. A failed commit that no program may have seen makes later opens fail, and the mount exit with an error.
4. Every way to read gives all of one version, or an error.
5. An append or a rename changes nothing else. Nothing is deleted that the mount did not show.
6. A directory's listing, existence and time are true, or the call fails.

## What the kernel tells

From `fs/fuse/file.c` and `dir.c`:

- Every close of a descriptor sends FLUSH, after the descriptor has left its table. The closer waits for the reply, even if it is killed. The request has no reference count.
- The last reference sends RELEASE in the background. `close` does not wait for it, and its result is dropped. Only `fuseblk` mounts, which need root and a block device, ever waited.
- An inode has one size and one page cache. `mmap`, `sendfile`, `splice` and `copy_file_range` use both, even with direct I/O, and take the size for the end of the file.
- LOOKUP does not tell whether an open follows, or for what. After ESTALE, the kernel repeats a system call once, in the same thread.
- With direct I/O, a write with `O_SYNC` sends no FSYNC. WRITE has the flags.

## The last close

| Option | Outcome |
|---|---|
| Publish at every FLUSH | `tool > file` publishes an empty file, and each child's exit a fragment. |
| Publish at RELEASE | Never a fragment. But `close` returns before the commit, so no program gets an error, and another machine reads the older version. |
| Each FLUSH records a pending version in the catalog. RELEASE publishes it, and a lookup waits for it | See below. |
| Compare paths in `/proc` (0.5.0) | A lookup, a rename or a bind mount changes the path, and the holder is overlooked. |
| **Publish at a FLUSH that finds no other descriptor of the inode, and otherwise at RELEASE** | Chosen. |

**A pending version cannot meet the contract by itself.** Take two runs with the same requests up to a FLUSH, which is the last in one and a child's exit in the other,
and let the mount's machine lose power after the reply. The catalog has the same records in both. Point 1 requires it to publish the first, and point 2 forbids it to publish the second.
Without a crash, a lookup cannot tell a RELEASE that is late from one that is hours away, so it must block or refuse for the whole job. So the decision has to be made
during the FLUSH, from the descriptor tables. A pending version would then only cover the cases in which those are hidden, at a second commit for every file.

**The search** (`holders`) compares device and inode number, by `statx` of `/proc/PID/fd/N` without a request to the mount. A descriptor is inherited, so it examines the processes that
have opened or written the file, all that have started since the open, and the opener's process group, which covers a descriptor that is sent to an earlier worker.
A holder that closes during the search blocks in its own FLUSH, and may have forked or duplicated first. So "none" needs two passes, and a list of processes without a new one.
A holder that is found sends a FLUSH later, so the final one finds none.

It is undecided, and RELEASE publishes, if the closer is outside the mount's PID namespace, or a process of the opener's session or descent has an unreadable table, as after `sudo`.
So it is if another open of the file has the same flags, because `/proc` does not tell their descriptors apart. The same mount then waits for RELEASE before it opens or renames the file.

### What cannot be met

| Case | Proof | Behaviour |
|---|---|---|
| A shell ignores the error of its `close`, or a program exits without one | The error has no other way to the program. The cause can arise after the last write. | Point 3: early checks, failing opens, the mount's exit code |
| The descriptor is in transit in a Unix socket, or only mapped | It is in no table, and FLUSH equals that of a last close. | That close publishes. Later writes continue the file. The same holds for an older process of another process group that has received it and not written yet: reading all tables of a machine at each close is too slow. |
| A forked worker opens a file without `O_APPEND`, and its parent stops it | A pool that has finished and one that is abandoned send the same signal. | Discarded, because the file may be incomplete, and reported as under point 3. Waiting for the parent's exit code would keep the file busy under a supervisor that never exits, and then publish the fragment of a task that it had stopped |
| A program closes the file while it handles a signal, as `dd` and Python's `with` do at SIGINT; or the killed command feeds a pipe, as in `tool \| gzip > file` | The close is that of a program that has finished. | Published |
| Two jobs append on one mount, one is killed, and the other has called `fsync`, or they have written over 8 MiB | `fsync` promises the whole file. An upload cannot take bytes back, and refusing the second job, as 0.5.0 did, loses the lines of jobs that ignore the error. A spool on a local disk would lift the limit of size. | Both are published. [Otherwise](#writes) the jobs are separate |
| A key was deleted before a mount first examines its directory | The catalog keeps no time for a directory, and no name of a deleted key beyond the change log. Refusing would fail every `stat`. | The time omits that deletion |
| Two machines create a file with `O_EXCL` | The open would have to publish an empty version, against point 1. | Both opens succeed, and the second close fails. `mkdir` is a lock. |
| The holders are hidden | The two runs above | RELEASE publishes, just after `close` has returned. A kill outside the PID namespace is not seen. |
| A writer other than the opener is killed, and the opener closes the file and runs on | `sh -c 'tool > file; exit $?'` and `sh -c 'tool > file; exit 0'` are the same up to that close. One is a killed job, and one succeeds. | The rule below |

### A killed job

The kernel flushes the descriptors of a killed process like any others. Storing what it wrote would lose the previous version, make a write-once bucket refuse the retry, and start
`coset watch` pipelines. So nothing after the last `fsync` is stored, as for a killed `coset put`. The exit status comes from `/proc/PID/stat` during the FLUSH.
A process counts as killed if a signal other than SIGPIPE ends it, or if it exits with 128 plus such a signal's number, as shells and the JVM do after they have caught one.

| Killed while it has the file | Result |
|---|---|
| The opener | Discarded, except for a worker's log: a fork without `execve` that appends through its own descriptor, and gets SIGTERM while its parent runs |
| A fork without `execve`, while the opener has the file or by SIGTERM | No effect |
| After another process has written: a command that gets SIGTERM, or one in the background that has not written | No effect, unless an ancestor then fails while it has the file, as `timeout` does |
| Another command | Discarded, and the opener's `close` fails, unless another process writes afterwards or one of its ancestors exits with 0 while it has the file |

We tried to count SIGTERM as a kill for the command for which a shell waits, recognized as a child that does not ignore SIGINT. But `(helper) &` and any program with a handler look the same,
so a script that stopped its helper and exited with 0 lost its file without a report. That is worse than the fragment, and was undone.

Release 0.5.0 discarded the file for any killed writer, and so lost the log of every Python `Pool`.

## Writes

All opens of a key for writing share one inode and one **draft**, the unpublished contents, as they share a file on a disk. A draft stays in memory up to 8 MiB, within a quarter of the memory
limit. Until then it can be written at any offset, renamed and deleted, and an append that meets another client's is repeated. A larger one streams into one `Put`, in sequence.
A spool on a local disk would lift that limit, but needs room for every output on each compute node, and moves the whole transfer into `close`.

With several opens, the last one to close publishes. An append does not wait for an unrelated job's. The draft records which job has appended each range. A close publishes only the ranges of finished jobs,
and a kill removes the job's ranges. Published ranges stay in the draft, so that the last close replaces the end of the file by all of them in the order of their writes. Appending the later job's bytes instead would put
a header after the lines that followed it. The cost is that an intermediate version is no prefix of the final one, and that the file stays busy on that mount while a job has unpublished bytes.
If a killed job has truncated the file, the draft is discarded; another job's writes to it then count as lost.
A file with a draft cannot be opened for reading, because the previous version would be outdated for its writer, and the draft is no version.

An append copies the version that it continues, and names it as its source, which keeps the former names. Its commit takes the tags of that moment, follows a rewrite, and fails in the catalog if the tags have changed since or the version is withdrawn.

## Reads

All I/O is direct, and the name and attributes of a file are never cached. **An inode that is open for reading has one version for good**, and writers have another inode.
An open that arrives at the wrong inode, or pins a newer version than its lookup saw, answers ESTALE and reserves the right inode for its thread. The kernel's one repetition gets that
inode without a query, so no other process can make it fail. The inode number is a hash of the key, which a rename keeps.

| Alternative | Why not |
|---|---|
| Let the open change the inode's version (0.5.0) | `sendfile` stops at the size of the lookup |
| ESTALE without a reservation (0.5.0) | A reader takes the new inode first, and the overwrite fails |
| Pin at the lookup | The audit log would record a read for each `stat` |
| The page cache | Read-ahead arrives out of order |
| The tree of go-fuse's package `fs` | It has one inode per name, which a late lookup replaces |

One file per 16 MiB of the memory limit has a stream with read-ahead, until it is idle for 2 s. The others fetch exactly what is requested.

## Times and directories

A version's commit time orders its history and drives expiry, so a rename cannot keep it. Catalog format 6 adds a **file time**, which a move and a rewrite keep and `touch` sets.
Sealing it would hide it from the voters, but cost each `stat` a read of shares and each `touch` a version.

A directory exists while it has a key. `mkdir` stores an empty object under `name/` if there is none, and so does the removal of a directory's last key.
Its time is that of the latest change below it: from a listing at first, and then from the bucket's change log. A deletion before that listing leaves no trace.
Above 1,000 keys, the listing takes only the first keys of each subdirectory, so the time is at least that of a disk. Setting the time stores it in the marker, and overrules earlier commits, and those in subdirectories whose time is set too.
A listing that has to omit a key ends with an error. A rename moves each key with the library's move, and is not atomic; EXDEV made `mv` delete what it had not copied.

It cannot be atomic, because each head is sealed for its key. So the mount first writes the names, sizes and file times to a locked journal on its machine, and the next mount moves the unchanged files that remain, before it serves.
An undo that meets an outage continues in the background. A record in the bucket would let any machine complete the rename, but a lab with only the write grant could then make another lab's mount move files to a prefix that it may read.

## Measured

The second design beside release 0.5.0, alternately on one `coset dev start` with 5 groups, at a load average of about 280 on 32 cores. Medians of 100, or of 3 for the large files, in ms:

| Operation | 0.5.0 | Second design | Added work |
|---|---|---|---|
| Create 4 KiB | 88 | 122 | Queries for the directory and the quota; three lists of processes |
| Overwrite 4 KiB | 77 | 88 | The quota; the lists |
| First read of 4 KiB; `stat` | 28; 7 | 34; 8 | None, so this is the noise |
| Rename; delete | 89; 25 | 100; 43 | A query for the directory |
| `stat` of a directory | 0.1 | 14 | A query of the change log, and once a listing |
| `cat` of 200 MB; `dd` of 100 MiB | 915; 731 | 851; 722 | None |

With the separate appends, the same comparison at a load average of about 230 gave 65 and 94 ms for a creation, 58 and 80 for an overwrite, 23 and 27 for a read, and 867 and 807 for 200 MB.

The other figures are of the first design. The read path is the same.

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
- Modes are ignored, and sealed times are not shown. No checksum is sealed for `coset sync`.
- An append copies the whole file, so a log that is closed after each line costs quadratic time. Shared segments could avoid that.
- A file that is being written gives EBUSY on the same mount, not its previous version.
- The rename of a directory is not atomic. Writes below it and SIGTERM wait for it. Other clients see both names meanwhile, and after a crash until that user mounts again on that machine.
- An append above 8 MiB fails if another client's comes first, and a file of that size cannot be renamed while it is written. A new log cannot be renamed onto an existing key before it is stored.
- `fcntl` locks apply to one inode, so not between a reader and a writer.
- A mount by a user other than root was tried only in a user namespace, not through `fusermount3`. macOS is absent.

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
