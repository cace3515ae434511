# A model of hard disks below the system calls

## Problem

On 75 machines with disks capped at 150 operations and 200 MiB per second, release 790e806 rebuilt a server at 5 to 8 MB/s. No benchmark on one machine showed that,
because tmpfs has no seeks. Work on extents and on repair in disk order needs a benchmark that does, that the work cannot bypass, and that runs 790e806 too.

## Where the model sits

| Option | Outcome |
|---|---|
| In the store's `observedFS` (a prototype) | It changes the product, and misses the catalog's Pebble. It had to disable the cached reads |
| A `vfs.FS` in a server main, as in `faultnode` | The store calls `preadv2`, `sync_file_range` and `fallocate` on descriptors, and `os.Stat` on paths. With `InvalidFd` it takes other branches than in production. Not built |
| FUSE, or a throttled block device per server | Both need privileges, and 600 mounts. A throttle counts a sequential request like a random one. Not built |
| **A build overlay of `syscall.Syscall` and `Syscall6`** | Chosen. Packages `os` and `unix` and Pebble all pass there, and the binary is the real `coset` of any commit |

`test/benchmark/modelbuild` makes that build, `test/benchmark/instrument` translates the calls, and `test/benchmark/harddisk` has the arithmetic. The bytes go to tmpfs.
The hook runs after the kernel's call, because a stack that grows invalidates pointers that were passed as integers. A call that the model lacks, such as `mmap`, `sendfile`
or `io_uring_setup`, panics. `test/repository` forbids raw system calls on files.

The measured commit also provisions its cluster. Only the requests for status and repair statistics come from the benchmark's own tree.

The kernel has no netem. The dialing process holds each direction of a connection to another zone for 10 ms, with 4 MiB per round trip. TCP's slow start is not modelled.

## The model

- One queue in order of arrival. A request costs 1/150 s unless it continues the previous one, plus its bytes. A short gap ahead costs the time to pass over it.
- A sync writes the dirty pages and then flushes, which costs a seek. Waiting syncs share a flush. Changes of directories and allocations cost one more seek per flush.
- Readahead grows to 128 KiB for a sequential reader, and an explicit prefetch is cut to 1,280 KiB, as in Linux. A miss with `RWF_NOWAIT` starts the read.
- The cache has an active and an inactive list, and a tenth of the server's shares. An uncached path costs a seek, and a partial write reads its page.

It lacks an elevator, priority for reads, I/O priorities, fragmentation, and the lookup of a path that does not exist. A dataset of a few GB also has an index that fits any cache.

**A wrong guess:** that a small cache is a cold one. Range reads need half a minute to fill 16 MiB, and the key blocks of a small dataset then stay in it. The healthy period was
colder than the rebuild, which showed a p99 ratio of 0.90 and a negative number of bytes read for repair. A page now also leaves after 10 s without use, and the next run showed a ratio of 1.97.

## Comparison with real devices

Release 790e806 on 5 groups. The model's figures are single runs on 32 cores at a load average near 200, with 2 to 4 GB and without the limit of 10 s.
Its times are therefore too long; its counts are less affected.

| | Real devices | Model |
|---|---|---|
| A server, without clients | 8 MB/s | 11.4 |
| A server, beside clients | 5 MB/s | 3.5; 3.6 with the limit |
| A group, per target | 6.4 MB/s | 4.6 |
| Write seeks per server and GB | 209 | 270, 289 |
| Write flushes per server and GB | 208 | 126, 137 |
| Read seeks per server and GB | 134 | 158, 164 |
| Bytes per rebuilt byte: local; across zones | 70; 10.1 | 70.0; 9.8 |
| Cold ranges at about twice the disks' capacity: p50; p99 | 18; 49 s | 9.6; 42 s, on a later commit |

The explanations below are inferred, not tested one by one.

- **A server.** The model's helpers made 1.4 seeks per share of 203 KB, which allows 19 MB/s. A cap charges every request, also a sequential one and each piece of readahead, so it is
  slower. Beside clients the throttle sets the rate, and it also yields to the busy host.
- **A group.** The modelled disks were 20% busy, so round trips and cores set this rate, not the disks.
- **Flushes.** ext4 sends a device two flushes per sync, before and after its commit block, and the model counts one. So the real run made 104 syncs of two seeks each.
- **Write seeks.** The model also charges two per sync, but made more syncs. The real run had no delay between zones, so more parts arrived together. The disk probe adds
  a sync every 2 s, which is 7 to 8 per GB at the 62 to 71 MB/s of these runs.
- **Read seeks.** The probe adds 8 to 10. The model also counts a request after a short gap, although it charges little time for it.

**Unexplained:** on that host, a gateway with several transfers sometimes became about 10 times slower for 30 s or more, while the disks were under 25% busy. It logged nothing, and its
goroutines waited for few fetches. Scheduling delays may shrink the client's window, which reacts to delay. The delay relay has not been ruled out.

## Beside capped disks

| A server's rebuild, MB/s | `make bench-disks`, 3 runs | 75 machines with capped disks |
|---|---|---|
| 790e806 | 12 to 15 | 5 to 8 |
| 0.5.0 | 31 to 35 | [21](rebuild-on-machines.md#one-server-per-machine-with-capped-disks), one run |

The benchmark is 1.5 to 3 times too optimistic, and orders the two releases correctly. It rebuilds 63 MB on one machine, so more than the disks differs.
