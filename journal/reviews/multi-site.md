# What separate machines showed

The current figures are in [docs/benchmarks.md](../../docs/benchmarks.md).

## First round, up to 524dd26

Three things appeared that one machine had hidden.

1. **The repair budget is per server.** The first run had 15 servers on each 4-core machine with the default `repair_cpu_share`,
   5% of the cores each, so 75% of a machine. The group was rebuilt in about 5 s, and read p99 over the window went from 55 ms to
   273 ms. With 0.02 cores per server it was 48 ms to 50 ms, and the rebuild took 15 s. With one server per machine the default is
   right. Servers that shared a machine needed the setting.
2. **A returning zone was rebuilt needlessly.** A site was cut off for longer than the grace period. Its groups reported within 2 s
   of each other, and the first ones back were given 13 placements of the others. The grace period now runs only while the zone has
   a group to move to.
3. **Lookups stalled for 565 ms when a dead voter was replaced**, because the fallback during the membership change waited for that
   voter. This was fixed and checked on one machine (504 ms to 94 ms); the run with the leader's group predates the fix.

Left alone: a voter used 0.3 core at 266 files/s, and the voters' machines were the busiest in every run.

## Second round, at 6f53633 with default settings

Repair had gained one-way key pads, pacing by stage, connections opened in the grace period, jobs of 1 MiB, and a default CPU share
that is divided among a host's servers. 40 machines of 4 cores and 10 of 8 were held for 26 minutes: 105 core-hours. Every run is reported.

**The default share now works with 15 servers on a machine.** The ratio of read p99 was 5.0 with the old default, and is 1.13 and 1.06. The
hand-set 0.02 cores of the first round gave 1.04 (1.18 with the leader lost, in 19 s), with direct aggregation and on other machines.
The changes were not measured one by one.

**With the leader lost, one run gave 1.06 and the other 1.54.** Two effects are in the second:

- In both runs 10 reads that began just before "catalog voter replaced" took 140 to 260 ms. That is the remainder of item 3 above: 94 ms
  on one machine, more with 20 ms round trips. By the code, a lookup without a decision waits two hedge delays, each twice the voters'
  latency, and then starts again with ReadIndex; this was not traced. Without the reads of those 0.8 s the p99 is 59.3 ms instead of
  62.0 ms, and 83.6 ms instead of 87.7 ms. So the first guess, that this stall caused the miss, was wrong.
- The second run was slow on all ten clients from the loss onward: 87 to 114 ms in each 2 s before the voter's replacement, against 59 to 85 ms
  in the first. Its p99 after the first move was 69.7 ms. The machine of one emptied server had 28% steal time, against a median of 1%.
  But a voter's machine had 18% in the good run, so this is a suspect and no proof. There was no third run.

**The window is longer than the repair.** `wait-healthy` exits 5 to 9 s after the last job. Each of its rounds inspects all servers
and waits for the silent ones, and the final probe covers every placement. Those quiet seconds lower the window's p99, so the page also
gives the ratio up to the last job.

**A false regression.** The first idle rebuilds took 16.4, 17.4 and 16.1 s for 288 MB, against 11 to 12 s in the first round (and 22.6 and
22.5 s for 1,044 MB). In them `wait-healthy` ran on the rebuilt group's own machine, which was about 85% busy. With it on a client machine and
the builds alternating, 524dd26 and 6f53633 took the same time. Only alternating runs on the same machines compare builds.

**Jobs of 1 MiB may cost about a tenth of the rate over 20 ms links.** They lost two of three pairs against jobs of 2 MiB, and left the
target's machine less busy in all three, as a stream that waits for round trips would. The same commit doubled `memoryPerJobByte`, which
halved a group's bytes in flight. Jobs of 1 MiB with the old bytes in flight were not tried. With one machine per server the target's CPU
is not near its limit, so the gap could be larger there.

In 5 of the 11 idle rebuilds of over 1 GB, with each of the three builds, the group's coordinator logged 1 to 3 times that a live server of its
own machine was down. No job failed.

**What limits small files at 600 servers.** Per-process CPU was sampled once a second.

| Guess | Test | Result |
|---|---|---|
| Too few workers | 4 times as many | Same throughput |
| The client machines | Half as many | 3% less |
| The voters' machines | Voters moved to idle machines | 28% more; the leader went from 0.9 to 1.8 cores |
| Lookups as such | Reads only | 2.6 times the files/s, at about the same CPU of voters and servers |

So the voters' machines fill first, but only a quarter of their cores goes to the voter, and the storage servers are not far behind. Writes are
the expensive part. The servers without a vote spend 1.6 ms of CPU per read in the read-only run. At that cost, the mixed run leaves about 29 ms
per write, or 0.4 ms for each of its 75 shares. After the voters moved, no kind of machine was over 70% busy; that limit was not identified.

The growth from 75 to 600 servers was 2.5 times in the first round (3,300 to 8,200 files/s) and is 3.7 times now, mostly because the 75
servers were slower. That run had 20,000 files, and was not compared with the old build on the same machines. 600 servers wrote 50 MB files at
910 MB/s and read them at 1,680 MB/s in the first round.

## Figures of the first release

These were in the manual at 0d2f5db, and have not been measured again.

600 servers in 5 sites with 20 ms round trips between sites, on AMD EPYC virtual machines. Their network is a user-space tunnel that
takes part of each machine's CPU, and their speeds vary by up to a factor of 2, so compare figures within a table only. Each row is
one run. [earlier-figures.md](earlier-figures.md) has the same scenario on one machine.

Figures are for commit 6f53633 with default settings. Those marked **earlier** were measured at commit 524dd26 or before, on other
machines of the same type.

### Method

Each group of 15 servers has one machine with 4 cores. Each run starts a new cluster from
`coset cluster init --grace-period 5s --retention 30s`. Ten 8-core client machines, two per site, each run with a seed of their own

```console
coset bench --zone N --seed S --size 1KB-40KB --objects 5000 --concurrency 64 --rate 26.6 --timeout 10s --duration 0 --samples samples.csv
```

That is 50,000 files and 266 files/s in an open loop, 87% reads, Zipf keys. Every read is checked against its own machine's history
of writes. After a run with a fault, `coset admin check` verifies all 75 shares of 200 files. A machine's CPU is its busy time in
`/proc/stat`: it includes the tunnel, and excludes steal time.

### A group plus 2 servers

After a healthy period of 49 to 87 s, a group's machine is partitioned, so that the failure is silent, and loses power with its
unsynced writes. Within 3 s, 2 servers that share a placement with it restart with empty disks. The **window** lasts from the loss
until `coset admin wait-healthy` exits: 21 to 24 s, or about 5,000 reads. The **rebuild** is its part after the first move in the leader's log.

| Lost group | Read p99, healthy | In the window | Ratio (target 1.2) | Ratio up to the last repair job | Rebuild (target 30 s) | Busiest machine's CPU, healthy and in the window |
|---|---|---|---|---|---|---|
| Without a voter | 54.4 ms | 61.3 ms | 1.13 | 1.20 | 13.9 s | 40%, 47% |
| Without a voter | 56.9 ms | 60.1 ms | 1.06 | 1.08 | 11.5 s | 38%, 46% |
| With the catalog leader | 58.6 ms | 62.0 ms | 1.06 | 1.11 | 10.2 s | 38%, 48% |
| With the catalog leader | 57.1 ms | 87.7 ms | **1.54** | 1.64 | 12.9 s | 38%, 53% |

Of 109,385 operations none was refused and no read was wrong, and every checked share was right.

- **The last run misses the target.** Its reads were slower from the loss onward, before any move. A machine with one of the 2 emptied
  servers had 28% steal time in that window, which may be the cause.
- The last repair job ends 4.7 to 5.6 s after the first move. `wait-healthy` needs the rest of the rebuild to confirm it, so the
  second ratio leaves that time out.
- A read takes two round trips, which hide a few milliseconds of repair. When a lost voter is replaced, about 8 s after the loss,
  some 10 reads take 140 to 260 ms.
- Just after a silent loss, writes take up to 1.0 s, because they are sent again to another placement.
- The busiest machine is the catalog leader's. The median machine without a voter goes from 6% to 15%.

Two other layouts, **earlier**, also without a refusal or a wrong read:

| Layout | Read p99, healthy | In the window | Ratio | Rebuild | Busiest machine's CPU, healthy and in the window |
|---|---|---|---|---|---|
| One machine per server, with 1 core (4 for a voter); default settings | 53.5 ms | 55.3 ms | 1.03 | 15 s | 28%, 29% |
| One machine per group, 9,000 clients; `repair_cpu_share = 0.02`, direct aggregation | 153 ms | 169 ms | 1.11 | 19 s | 56%, 62% |

The 9,000 clients have their own certificates and connections (`--client-configs`). They held 2.9 million connections: about 5,400
and 185 MB on a server, and 7,900 and 347 MB on a voter. A client is active once in 34 s, so most of its reads need new handshakes.
When all of them exited within 20 s at the end of the run, the remaining operations took up to 30 s; none failed.

### A partitioned site

The catalog leader's site is partitioned for 25 s under the same load. None of 27,955 operations returned a wrong or old version, and
every checked share was right. No placement moved, and `wait-healthy` exited 22 s after the partition healed.

| Clients | Refused | Read p99, healthy | During the partition | From its end until `wait-healthy` exits |
|---|---|---|---|---|
| In the other four sites | 0 | 58.9 ms | 94.5 ms | 95.6 ms |
| Inside the site | 804 | 60.7 ms | no answer | 164 ms |

Outside the site, writes continue at reduced dimension; the slowest took 1.9 s, and the slowest read 0.7 s. Inside, an operation waits
for the partition to heal, and is refused if its timeout ends first. An **earlier** partition of 15 s with one machine per server also
had no wrong answer, and no refusal outside the site.

### Rebuilding large files

One group with 1,242 MB of shares of 50 MB files restarts with empty disks on an idle cluster. The time lasts from the start of its
servers until `wait-healthy` exits on a client machine. Three builds alternate on the same machines and data.

| Build | Time | Of which repair jobs | Median rate during the jobs | CPU of the group's machine during the jobs |
|---|---|---|---|---|
| 6f53633, with jobs of 1 MiB | 22.6, 24.5, 24.5 s | 16.9, 18.0, 18.1 s | 69 MB/s | 68 to 72% |
| Its parent, with jobs of 2 MiB | 24.2, 22.2, 21.9 s | 18.0, 15.9, 14.9 s | 78 MB/s | 76 to 77% |
| 524dd26 | 25.3, 22.5, 22.9 s | 18.9, 17.0, 17.0 s | 73 MB/s | 78 to 79% |

The smaller jobs have a 12% lower median rate than their parent, but the ranges overlap. The group's machine receives 3.3 to 3.6 GB, and is
the busiest. With 306 MB, 6f53633 takes 13.9 s and 524dd26 takes 14.1 s.

#### Aggregation

**Earlier**, with 293 MB of shares; the shapes alternate.

| Between each pair of sites | Forwarded (default) | Direct |
|---|---|---|
| 20 ms | 12.0, 12.0, 11.1 s | 15.5, 14.8, 14.0 s |
| 20 ms, 400 Mbit/s | 16.3, 23.4, 20.3 s | 22.1, 25.1, 24.4 s |
| Bytes into the group's machine | 1.0 to 1.1 GB | 2.0 to 3.0 GB |

### Throughput from 75 to 600 servers

Closed loop (`coset bench` without `--rate`) with files of 1 to 40 KB, for 15 to 20 s. Figures cover the time in which all clients
run. CPU is the median of each kind of machine.

| Servers | Client machines × workers | Reads | Files/s | Machines with a voter | Other server machines | Client machines |
|---|---|---|---|---|---|---|
| 75 | 10 × 256 | 87% | 2,400 | 72% | none | 20% |
| 600 | 10 × 256 | 87% | 8,900 | 80% | 57% | 48% |
| 600 | 10 × 1,024 | 87% | 8,900 | 80% | 49% | 42% |
| 600 | 5 × 512 | 87% | 8,600 | 76% | 47% | up to 65% |
| 600, with each site's 2 voters on a separate 8-core machine | 5 × 512 | 87% | 11,100 | 43% | 54% | 61% |
| 600 | 10 × 256 | 100% | 23,500 | 76% | 50% | 55% |

Eight times the servers give 3.7 times the small files. **The 10 machines with a voter saturate first.** Each spends 0.8 to 1.2 cores
on its voter, beside 14 other servers and about 0.6 cores of tunnel. Neither four times the workers nor half the client machines changes
the throughput, and moving the voters adds 28%. The other machines are then over half busy too: the 590 other servers together use 41 to 48
cores in the mixed load, and the 10 voters 8 to 12.

With 50 MB files, 10 client machines and 2 workers each:

| Servers | Reads | Writes |
|---|---|---|
| 600 | 1,580 MB/s | 1,780 MB/s |
| 75, **earlier** | 1,140 MB/s | 370 MB/s |

No machine is over 55% busy in the runs with 600 servers. **Earlier**, 600 machines of one server each served 10,400 small files/s
to 10 × 256 workers.
