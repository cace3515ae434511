# Repair in the order of the disks

## Problem

On [modelled hard disks](disk-model.md), release 790e806 rebuilt a server at 15 MB/s, where the disk takes 200. On 600 servers, 600 MB took 140 s: the helpers' disks finished
after 55 s, and the target's after 111 s and 18,700 seeks.

- One job read the key blocks of a batch, and others its data, so each share of 203 KB cost two seeks.
- Each placement had its own jobs, although the shares of 8 placements alternate in a log.
- A job had at most 1 MiB, every batch and round ended in a barrier, and beside clients a disk ran one step at a time, so no two jobs shared a sync.
- The scrub had a second planner and retry loop, and read the group's disks again 39 minutes later.

## Roofline

A seek takes 6.7 ms, as long as 1.3 MB. A helper that reads shares of 24 MB with two seeks each reaches 180 MB/s, and one that reads its logs in order 200. A target's commit of files
costs 6 seeks: the data, the directory and the log each have a flush. Each file adds 3, so one extent per commit allows 135 MB/s, and three allow 155.

## Design

[The package's README](../../internal/repair/README.md#scheduling) has the rules, and [the disk's queue](disk-queue.md) the store's part.

| Question | Options | Choice |
|---|---|---|
| Readahead | A request that prefetches the next run; the running jobs | The jobs. They are contiguous on the disk, and each disk serves them in the order of their planning. No message or state is added |
| Large syncs | Jobs that end before their sync, and a later request for it; a group commit | The group commit. A job that has ended is still durable, and the groups grow when the target is the bottleneck |
| Several placements | An elevator across their jobs; reading through the gaps into the cache; shared jobs | Shared jobs, because a local job does not depend on the placement. The others need 8 streams to stay in step |
| Key blocks | One job per batch; with their data | With their data. A global job then always has the key's 1,500 messages, but checks of 32 MiB make up for that |
| A global rebuild's order | The positions on one remote helper; the sequences | The sequences, which cost no probe. A helper still seeks for each stored part, because it serves one of its 8 placements: 26 MB/s each, computed |

## Measurements

The host had a load average of 100 to 1,700 on 32 cores, and threads waited for a core for longer than they ran. So `make bench-disks` measured the host: with disks and links slowed
10 times, a server's rebuild on 5 groups still reached only 7.7 of 20 MB/s. Its counts hold: the helpers read each byte once (14.0 bytes per rebuilt byte), and the target made 26 seeks for 49 MB of stored parts.

`go run ./test/benchmark/virtual` runs whole servers on the same disk model in virtual time, where computing is free, with 20 ms between zones and a machine for each server. Its groups have 5
servers, and its shares have Tinmoor's lengths. Each figure is one run, from the first job to the last share.

| Rebuild | Flags | Target | MB/s | Busy: target; helper | Read p99 |
|---|---|---|---|---|---|
| A server, extents of 24 MB | `-server-bytes 400000000` | 150 | **136** | 91%; 78% | |
| The same, ranges take 30% of the disks | | 90; 1.2 times | **81** | 60%; 83% | 65 to 68 ms |
| A server, parts of 8 placements | `-server-bytes 200000000 -groups 10` | 100 | 137 | 88%; 92% | |
| The same, with ranges | | 90; 1.2 times | **62** | 43%; 70% | **111 to 141 ms** |
| A group in place, 296 and 618 MB per target | `-scenarios idle-group` | 100 | **58; 84** | 44%; 62% (both targets) | |

The runs last 1.5 to 7 s, so their starts count. The group's second 322 MB took 2.2 s, which is 144 MB/s. We attribute its first 3 s to the link throttle, which starts at 16 KiB. The p99s come from 250 to 1,400 reads.

| Change | Before | After |
|---|---|---|
| Together: no two jobs have an equal order, jobs end at pages, and a commit of files lets younger writebacks go first | 91 MB/s | 139, in a run twice as long. Both timers started late |
| The verification omits the group's helpers (caches of 16 MiB, with clients) | 54 MB/s, and 1.8 bytes read per byte | 81, and 1.0 |
| The running jobs shrink after two crashes (40 Mbit/s, a crash every 3 s, in virtual time) | No end in twice the real time | 29.9 s, against 24.2 without crashes: 19% of the rate |

The other changes were not measured alone.

## Wrong guesses

- **That the page cache makes the verification free.** It does only if the cache is large. The other groups have rank k + 2 without the helpers, so those are not asked at all.
- **That larger jobs cost nothing.** Nearly every participant is in all running jobs. On a slow link a job of 4 MiB outlasts the time between two crashes, and none ends.
- **That a statement may carry the length of any extent.** Two voters must agree on it, and a growing one differs between them. A live one now has it only after a restore.
- **Fewer lanes for a rebuild of one job,** to save about 7,000 handshakes of a lost group. It sends several times the pads, and a test on a slow link no longer ended in time. Not kept.

## Open

- **600 servers with small files** were not measured: the one run did not finish on the loaded host. A placement now has one job in place of 5. But about 23,000 handshakes remain, on the
  4 cores that a shared host gives repair, so we expect more than the 15 s of the target.
- No figure has real cores. On 5 groups a local repair has no outside dealers and sends 70 bytes per byte, so it is bound by cores there.
- Clearing a share's mark writes one page of its record. For stored parts that is a second pass over the target's logs, which would halve a long rebuild's 200 MB/s. The runs end before the kernel writes those pages.
- Beside clients, no disk is saturated. We did not separate the start of the machine's window from the disk's pauses for clients.
- A local repair needs every member, so the crash of one sends the round to a global repair until it returns. That [costs 14% of the rate](repair-memory.md#crashes).
- The scrub's pass covers one placement at a time, so it still seeks for each stored part.
