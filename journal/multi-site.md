# What separate machines showed

The current figures are in [docs/multi-site.md](../docs/multi-site.md).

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
