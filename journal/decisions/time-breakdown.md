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

## With extents, lanes and repair in disk order: 9c0ccf9

The same run must show what these changes gain at full size. A group's rebuild on 600 processes did not finish on one saturated machine, and only more cores can tell overload from a bug.

The machines were others, with less stolen time: 2 to 3% on the median one, against 6 to 12%. So part of each gain is theirs. The limits of transfers are counted again, with this run's time of the generator and the tunnel.

| Phase | Time; limit | Half; 90%; last | Requests: p50; p99 | Until the 90%: computing; disks; sending, per median machine | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Write 203 GB | 105 s; 28 s | Clients: 60; 71; 105 s | A file: 11; 44 s | Clients 40%, servers 31%; 15%, voters 70%; 2.0 Gbit/s | 16 of a gateway's 20 parts wait for their extent's acknowledgement | A slower machine, with 32% stolen |
| Read them | Over 152 s; 19 s | Clients: 38; 45; over 152 s | A file: 7; 111 s | 44%, 19%; 10%; 1.2 Gbit/s | 10 fetches per gateway wait, while only 0.06 reads per server are on disk: the network | The same machine read under 10 MB/s per file, with one core busy throughout, and was stopped. Its tunnel is the likely cause; that was not shown |
| 300 cold ranges/s | | | 37; 152 ms, against 47 | 8%, 7%; 19%, voters 68% | Disks. A range still costs 61 seeks, but only 0.5 MB of reads | |
| Rebuild a server | 47 s; 5 s | Disks: 39; 44; 44 s | | Its machine 59%, with 19% stolen; its group's disks 22%, at 13 seeks/s | The throttle, the pacer and new connections | No tail |
| 9,000 clients, 266 small files/s | | | Read 137; 541 ms. Write 225; 763 ms | 42%, 37%; 21%, **voters 93%** | The voters' disks. Repair and moves ran beside it | |
| Lose a group plus 2 | **No result** | | 230 of 17,881 ranges were refused | Servers 20%; 21% | 16 steps per server wait in the throttle | See below |

A range's median is below the computed limit because the voters and some shares are in the client's zone, and some pages are cached. 2,660 operations/s were not tried again.

**The last phase exceeded the machines.** Each had 24 GB for 15 servers and their files on tmpfs. A server in a repair now reaches 1.0 to 1.5 GB, against limits of 512 MiB for transfers and as much for repair,
so the kernel killed about 25 servers, far more than any promise covers. The first died after the single rebuild. The next run needs 2 GB per server beside the files.

**Whole files fill groups unevenly.** With one placement per file and 200 files, the groups held 4.6 to 12 GB, and 8 of them reached their reserve. That started moves, which ran beside the later phases. With parts on
placements of their own, none had filled. At 2 million files the spread [vanishes](room-for-moves.md#whole-files-fill-groups-unevenly), but a small cluster sees it.

### What stood in the way then

| Gap | Measurement |
|---|---|
| Transfers take about 2.5 times their limit until the 90% | Neither cores nor disks are half busy. A part waits for its extent's sync and catalog entry, and a reader has too little in flight for this network |
| A server's rebuild runs at 14 MB/s | Seeks fell from 134 to 13 per second and disk, so the disks are no longer the limit. Steps wait in the throttle, which is unchanged. It limits both the links and the CPU time, and here 15 servers share 6 cores with the tunnel; which of the two applied was not recorded. Virtual time without those limits gives [136 MB/s](repair-order.md) |
| The voters' disks are saturated at 266 operations/s | Each first read and each write syncs on the voters. Group commit absorbs more load, but every request waits for a busy disk |
| A cold range costs 61 seeks | Every row spans 54 shares, so that many are the code's floor, and spares add 3. The key blocks were blamed at first, but servers cache them. The fleet's disks saturate at 1,450 such ranges per second |
| 9,000 clients starting within 10 s | At the measured 2.3 ms per connection, their handshakes alone need 16 s of the clients' 80 cores |

## With the new throttle, one memory budget and admission

Three questions need the full size again. Does a group plus 2 rebuild, now that a server stays within one memory limit? What limits a server's rebuild without the old throttle? And do 9,000 clients reach 2,660
operations/s from a cold start, if their machines have the [300 cores that the handshakes need](many-clients.md)? One machine's 32 cores can answer none of them.

The code is that of 9692012; the throttle's start [became slower](priority-queue.md) afterwards. Each group had 8 cores, and the 20 gateways 4 each as before. Then 45 machines of 8 cores ran the 9,000 clients, with the lost group still down. The median machine lost 4 to 14% of its time to
the hypervisor, and the worst 64%. It is one run.

| Phase | Time; limit | Half; 90%; last | Requests: p50; p99 | Until the 90%: computing; disks; sending, per median machine | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Write 203 GB | 137 s; 28 s | Clients: 85; 109; 137 s | A file: 12; 83 s | Clients 30%, servers 16%; 12%, voters 60%; 1.4 Gbit/s | 16 of a gateway's 20 parts wait for their extent's acknowledgement | Not shown. Three servers' machines had 31 to 58% stolen, and every file needs 5 of the 40 |
| Read them | 100 s; 19 s | Clients: 61; 82; 100 s | A file: 9; 48 s | 33%, 11%; 6%; 0.7 Gbit/s | 11 fetches per gateway wait, with 0.04 reads per server on disk: the network | A slower machine, with 64% stolen |
| 300 cold ranges/s | | | 50; 216 ms, against 47 | 10%, 7%; 21%, voters up to 67% | Disks | |
| Rebuild a server, 403 MB | 24 s; 4 s | Disks: 21; 22; 22 s | | Its machine 36%; its disk 24%; the dealers' machines 0.3 Gbit/s | 140 senders wait in the pacer, and none in the throttle | No tail |
| Lose a group plus 2, beside the ranges for 45 s | 96 s; 10 s | Disks: 91; 93; 93 s | 48; 173 ms; none of 13,403 failed | Servers 13%; 12%; 0.15 Gbit/s | Per server, 5 steps wait in the throttle and 4 for a message | No tail |
| 9,000 new clients at 2,660/s | **Collapse** | No machine had finished a run of 70 s after 150 s | Not recorded | Clients 43%, servers 42%, voters' machines 71%; 50% | **77,000 goroutines of the voters wait in the consensus layer**, and 7,600 in the read log | The leader handed over once, with a disk delay of 0.6 s |
| The same at 266/s, 10 s later | | | In the first 10 s: read 7.9; 14 s. After 30 s: read 141; 393 ms, write 306; 508 ms. None failed | 15%, 20%; 15%, **voters 96%** | The read log's sync. Repair of the collapse's partial writes ran beside it | The catalog's backlog from the collapse, probably |

The answers: the group plus 2 rebuilds, with a read p99 of 0.8 times healthy. The median server peaked at 0.52 GB, and the largest at 1.45 GB. A server's rebuild rose from 14 to 22 MB/s. And more cores do
not give 2,660 operations/s.

**Transfers were slower than in the previous run**, which had less stolen time. The two were not alternated, so the code of both was compared in virtual time.

`go run ./test/benchmark/virtual -run TestTransfer -transfers 2`, in MB/s: two files at a time through a gateway's client, 10 Gbit/s and 20 ms between zones. With `-group-pause 50ms`, each server of one group
pauses for half of every 100 ms. A cell is one run unless it has a range. The later code is that before [the sync groups](sync-groups.md), and has the admission limiter, the new readahead and the servers' memory budget.

| Work | 9c0ccf9 | Later | With stolen time: 9c0ccf9 | Later |
|---|---|---|---|---|
| A new client writes in parts | 460 | 457 | 241; 271 | 282; 231 |
| An open-ended read, as at full size | 788 | 818 | 510 | 552 |
| A read in parts | 921 | 919 | 619 to 850, of 6 | 625 to 798, of 6 |
| A read with a length | 850 | 926 | 903 | 847 |

**That shows no regression.** One slow machine halves the writes and takes a third off the open-ended reads in either version, which is the size of the difference between the two tables. The files had 500 MB without
stolen time and 250 MB with it, so the start of a transfer is part of that. The client's window is not the cause: its model fills 97% of a link while a zone pauses for 60% of the time
(`TestPausesOfOneMachineDoNotCloseWindow`). Virtual time has no cost of computing and no tunnel, and these runs had one gateway. The runs did show that two uploads cost 90 to 185 seeks per GB.

### What stood in the way after the third run

| Gap | Measurement |
|---|---|
| Transfers take 4 times their limit | No resource is over a third busy but the voters' disks. By design, an upload advances at the pace of the slowest of its 5 machines, and an extent keeps them for the whole file |
| A server's rebuild runs at 22 MB/s | Senders wait in the pacer, and the tunnel carried 5.7 GB, mostly the lanes' symbols from other machines. Cores and disks are a third busy |
| A group's rebuild runs at about 70 MB/s in all | Steps wait in the throttle while links carry 0.15 Gbit/s per machine. The tunnel's delay varies with stolen time, which the controller may take for a queue; the metric of the limit was not recorded |
| 2,660 operations/s from a cold start | The earlier guess, the clients' cores, was incomplete: with 360 they are 43% busy. Requests pile up on the voters without a bound, and are not refused. Which requests they are was not recorded |

## On one machine against 790e806

`make bench-disks FLAGS='-files 10 -scenarios main,idle-server'` on 32 vCPUs, in three alternating runs. [This table](../reviews/earlier-figures.md#modelled-hard-disks) has the figures of d33e477a. In its third run the
virtual CPUs waited 651 s for their host, against at most 110 s in the others, and most of its worst values are from that run. Before the readahead followed the page cache and a range became one batch, at fca1962,
the mix read 849 MB/s with a median of 2.7 s, cold ranges reached 70 per second, and a server was rebuilt at 29 MB/s. These runs measure all changes together.

## With bounded voters and windows that survive pauses

Two fixes came from models in virtual time, and only the full size can confirm them. Do 9,000 new clients reach 2,660 operations/s now? And does a group's rebuild leave the throttle on machines with stolen time?

The code is fb722df2 with the changes of b80ffbdc. Each group had 8 cores, and so had each of 45 client machines. The small files ran first, on an empty catalog, for 60 s each with new processes of 20 clients.
Then 20 of those machines ran a gateway each, with twice the cores of the earlier runs. The median machine lost 3 to 9% of its time to the hypervisor, and the worst 49%. It is one run, and the limits are those of the previous table.

| Phase | Time; limit | Half; 90%; last | Requests: p50; p99 | Until the 90%: computing; disks; sending, per median machine | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| 9,000 new clients at 266/s | | | Read 94; 217 ms, against 47. Write 194; 356 ms, against 74. None of 16,554 failed | Clients 9%, servers 13%; 11%, voters 92% | The voters' syncs | No tail |
| The same at 2,660/s | | Clients: 62; 64; 67 s | Read 82; 664 ms. Write 318; 1,476 ms. None of 160,357 failed | Clients 31%, servers 39%; 48%, voters 98%. The busiest voter used 1.0 cores | The read log: about 440 goroutines on all voters, and 200 in the consensus layer, against 77,000 before | Slower machines, with 33 to 49% stolen |
| Write 203 GB | 120 s; 28 s | Clients: 79; 97; 120 s | A file: 13; 44 s | Gateways about 20%, servers 19%; 10%, voters 65%; up to 1.8 Gbit/s | 17 of a gateway's 20 parts wait for their extent's acknowledgement | The two machines with the most stolen time, 36 and 29% |
| Read them | 64 s; 19 s | Clients: 44; 57; 64 s | A file: 8; 21 s | Gateways about 29%, servers 14%; 9%; 1.0 Gbit/s | 11 fetches per gateway wait, with 0.06 reads per server on disk: the network | The three machines with the most stolen time, 21 to 32% |
| 300 cold ranges/s | | | 40; 179 ms, against 47 | Servers 7%; 40 seeks/s | Disks | |
| Lose a group plus 2, beside the ranges for 45 s | 97 s; 10 s | Disks: 71; 91; 94 s | 45; 162 ms; none of 13,403 failed | Servers 21%; 15%; 0.27 Gbit/s | Per server, 4.8 steps wait for a link's window, 2.3 for the cores' account and 2.2 for a message | Not shown. The last 50 s sent a third of the rate of the first 45 |

The first answer is yes: the catalog carries 2,660 operations/s from a cold start, and the leader did not change after the cluster's start. That was 600 servers and 18,000 files, not 990 and 20 million.
The second is no. The rebuild sent 0.37 Gbit/s per machine in its first 45 s, and took as long as before. A single server's rebuild was not repeated.

[The next run](full-size.md) had 990 servers, 20 million files and the loss of a zone.

## What stands in the way

| Gap | Measurement |
|---|---|
| Transfers take 3 to 3.5 times their limit until the 90% | No resource is over a third busy but the voters' disks. An upload advances at the pace of the slowest of its 5 machines, and one pausing group halves its rate in virtual time |
| A group plus 2 takes 10 times its limit | Half of the waiting steps wait for a link's window, and a quarter for cores, while machines are 21% busy. [The model](rebuild-on-machines.md) gained 8 times from the fix of the windows, and the machines did not, so it still lacks a condition |
| Small files take 2 to 4 times their limit at the median | Each first read and each write waits for a sync on voters whose disks are over 90% busy |
