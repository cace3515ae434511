# Where the time of the main job goes

## Question

One machine of 32 cores runs 600 servers, but its cores are saturated long before their disks, and it cannot hold 9,000 clients beside them. So it cannot say what limits
the main job at full size, or which machines finish last. The smallest cluster that can has one machine per group, and enough others for the clients.

## Method

[test/benchmark/fleet](../../test/benchmark/fleet/README.md) ran 600 servers on 40 virtual machines of 6 cores, each server on a modelled hard disk, and the clients on 20 machines of 4 cores. Zones were 20 ms apart.
The network is a tunnel that uses the machines' cores, and some machines lost up to 62% of their time to the hypervisor. Every byte was verified, and no answer was wrong. Each column is one run.

The fleet has its full size, but the data does not: 197 GB in place of 2 PB, in files of 50 MB to 2 GB, so the catalog is small. Each client machine transfers two files at a time through a gateway without a cache. It writes ten
parts of 8 MiB at a time, and reads a file with one request. Each machine records its totals once a second, and one process's goroutines.

The limits are counted as follows.

- **Transfers** are limited by the 80 cores of the client machines: the gateway's floor of 5.5 CPU-seconds per written GB and 1.8 per read one, plus the measured time of the load generator and the tunnel. The disks would need 3 s.
- **Rebuilds** are limited by one target's disk, which takes 600 MB at 200 MB/s, after 2 s of detection and, for a group, the grace period of 5 s.
- **A request** needs its round trips of 20 ms and a seek of 7 ms for each that reaches a disk: two for a read, and three for a write.

## Before the work on speed: 5100ab7

| Phase | Time; limit | Half; 90%; last | Requests: p50; p99 | Until the 90%: computing; disks; sending, per median machine | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Write 197 GB | 387 s; 58 s | Clients: 158; 222; 387 s | A file: 28; 197 s | Clients 29%, servers 20%; 27%, voters 70%; 0.7 Gbit/s | Per gateway, 4.8 parts wait for acknowledgements, and 4.2 fetches read parts back for the MD5 | Slower machines, with 30 to 44% of their time stolen. The last one moved almost nothing for 4 minutes, with 8 read-backs waiting, and was stopped with 4 files unwritten |
| Read them | 100 s; 19 s | Clients: 51; 62; 100 s | A file: 9; 45 s | 42%, 22%; 43%; 1.0 Gbit/s | 7.5 fetches per gateway wait for servers, of which half have a read on disk | Slower machines, with 46 and 15% stolen |
| 300 cold ranges/s of 4 KB to 1 MiB | | | 64; 376 ms, against 47 | 9%, 8%; 23%, **voters 94%**; | The voters' sync of each read's audit record. A range costs 62 seeks and 4 MB of disk reads | |
| Rebuild a server | 140 s; 5 s | Its group's disks: 55; 55; 111 s | | Its machine 53%; helpers 94%, at 134 seeks/s and 11 MB/s; | Seeks | More work: the target made 18,700 seeks, twice a helper's. `wait-healthy` returned 28 s after it |
| Lose a group plus 2, beside the ranges | 120 s; 10 s | Disks: 107; 112; 121 s | 83; 273 ms | Servers 20%; 16%; 0.2 Gbit/s | Per server, 23 steps wait in the throttle and 13 for a message | More work: the two local repairs were in groups with a voter, whose disk was 92% busy |
| 9,000 clients, 266 small files/s | | | Read 180; 987 ms, against 47. Write 277; 1,358 ms, against 74 | 42%, 23%; 17%, **voters 95%**; | The voters' disks | |
| The same at 2,660/s | Collapse | 18 of 20 machines had not finished a run of 30 s after 140 s | Read 63; 103 s. 11% of the recorded operations failed | **Clients 85%**, servers 37%; 20%, voters 97%; | Dials, which timed out after 8 s, and lookups | |

The machines mostly wait, and only three resources are saturated: the voters' disks, the disks of a group in a local repair, and the clients' cores at 2,660 operations/s. So the order of work is: the
audit records and the handshakes; repair in disk order; and one extent per upload, with no read-back and more bytes in flight.

## With extents, lanes and repair in disk order

The same run must show what these changes gain at full size. A group's rebuild on 600 processes did not finish on one saturated machine, and only more cores can tell overload from a bug.
