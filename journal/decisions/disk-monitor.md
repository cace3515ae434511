# Failed, slow and full disks

## Problem

With three XFS file systems shut down and one ext4 inode damaged, `status` said healthy and the scrub time stayed fresh. The store knew
only EIO and ENOENT as damage, the scrub logged other errors and went on, and nothing touched an idle disk. Free space was sampled at each
poll and checked for clients only, so repair wrote until the voters on the same disks failed.

## One share or the whole disk

| Option | Verdict |
|---|---|
| Add EBADMSG and EUCLEAN to the list of damage | Rejected. The next file system has another number. |
| Drop a share on every read error | Rejected. A loose cable would erase every share that is read meanwhile. |
| Probe the disk after a read error, and drop only if the probe works (chosen) | The list is now of errors that are no fault of the disk. |

A disk that writes but cannot read passes a probe that the page cache serves. So more than 32 read errors in 10 s fail the disk as well.

## Busy or slow

| Measure | Verdict |
|---|---|
| Latency above a fixed limit | Rejected. It fails a whole cluster of slow disks at once. |
| Latency against the group's median | Rejected. A repair target is the one member with a long queue. |
| The round trip of the coordinator's poll | Rejected. A target's link is full too, and a slow coordinator sees everyone as slow. |
| Busy time per unit of work, against the median (chosen) | In the test, syncs of 400 ms give about 400 ms when idle, and under 20 ms when each covers 16 MiB. |

These were argued, not each built. The chosen measure has two blind spots, each with a rule of its own. One stuck operation hides behind
others that complete, so the age of the oldest counts unless the written bytes explain it. A group whose disks are slow together has no
outlier, so the leader returns the median of all groups. A disk with high latency and unlimited parallelism still looks busy under load.

Ages are counted in samples, not seconds, or a paused process would blame its disk. The delay of the sampling timer is the measure of a
slow process, for free.

Reporting a slow server as down can do harm: a second missing server of a group lowers k for new writes, and repair uses no helper that
is down. So only the first exclusion of a group is quick, and none may take a placement below rank k + 2.

On 75 processes at a load average over 100 on 32 cores, `fsfreeze` of one disk was named by `doctor` after 7 s, and no other server was
called slow in that run.

## Space

A ledger subtracts each reservation from the last measurement until a measurement has begun after its release. It measures again
before it refuses. With 2 MiB above a reserve of 48 MiB and 2.4 GB written to the cluster, a server without a catalog stayed 156 KiB
above its reserve.

The first version took shares again only at 1/32 of the reserve above it. A test showed a server that had freed all it held and stayed
full. The margin is now 1/512, or for 10 s the size of the refused write. Without that limit, one refused batch of repair kept a
server full for good.

Pebble's `SyncTo` is a full fdatasync on XFS, so the monitor's file calls `sync_file_range` itself.

## Abandoned writes

| Option | Verdict |
|---|---|
| The writer tells each server to delete its complete share | Rejected. A writer could then destroy a committed file in a write-once bucket. |
| A shorter upload window | Rejected. It is also the longest time for one upload. |
| A tombstone in the catalog, requested by the writer or by any server (chosen) | Ordered with the commit, and it covers a crashed client. |

Classifying every new share would cost the catalog 75 lookups per write. The group's survey already probes each registered segment, so
a server asks only about the shares that no probe has named.

The first version also abandoned a complete share that its writer was still reading back. A renewal now restarts that timer too.

Six idle streams of 150 MB raised one server from 51 to 57 descriptors, their connections, and from 31 to 40 MB. `status` counted
1.57 GB for them, and none 20 s after the clients were killed, with an abandon timeout of 15 s.
