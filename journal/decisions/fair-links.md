# Repair on a link with a queue for each host

## Problem

600 servers on 40 machines, with 300 Mbit/s between sites, had a p99 ratio of 6.2 under the throttle of [delay-controller.md](delay-controller.md). Six
designs had been tried on the cluster without knowing how its shaper works. This time the shaper was measured first, with a program that only sends and pings.

| Load on a link of 37.5 MB/s, from 8 hosts | Result |
|---|---|
| One host at 25 MB/s, the others at 0.3 | No delay |
| One at 28 to 35, the others at 1.5 | 28 ms of queue at that host, none at the others |
| All at 5 | All queues grow to 45 ms. Then packets are dropped, and TCP's timeouts take 200 to 2,000 ms |

So it is a fair queue with a short buffer. With 4 hosts that each send bursts of 500 KB, like the replies of one group, and a paced background load:

| Background | Median and highest time of a burst, beyond the round trip |
|---|---|
| None | 17; 21 ms |
| 10 MB/s | 21; 30 ms |
| 18 MB/s | 27; 37 ms |
| 24 MB/s, evenly from all hosts | 34; 50 ms |
| 24 MB/s, from one host at a time | 40; 500 ms |

A host that holds a whole group gets only what the other hosts leave, and those see no delay to which they could yield. With one server per machine, a read has 13 queues.

## Three faults

1. **Handshakes raised the window.** Each counted as a fragment of 16 KiB, and sends 3. In virtual time on 10 Mbit/s, the connections before the first job raised a window to 1.5 MB, which is
   100 times the link's need. The first pads then queued for 1.4 s. The ceiling had hidden this in the test. With the true size, the test's 3 s carry 24 MB instead of 10 to 13, and its slowest read takes 60 ms.
2. **Probes came from all hosts**, and their lower quartile ignored the one with the queue.
3. **The window was divided among hosts**, so each took a share of the fair link from the clients.

The model now has fair queues. Its p99 ratios, at 93 to 98% of the spare capacity, with 3 and with 12 messages waiting:

| Design | 8 hosts | 30 hosts |
|---|---|---|
| Probes from all hosts; shares for hosts; no ceiling | 2.53; 3.35 | 3.75; 2.82 |
| Probes from the busiest host | 1.38; 1.72 | 1.36; 1.48 |
| The same without shares, and messages strictly in order | 1.28; 1.25 | 1.26; 1.27 |
| The same with interleaved messages, as servers send them (**kept**) | 1.46; 1.68 | 1.35; 1.54 |

## Staying below saturation

A fixed window of 0.7 times the link's bandwidth-delay product is better than any setting of the delay controller: on a first-in, first-out link it has a ratio of 1.00 to 1.18 at 63 to 80%.
That needs the capacity. Commit 7a4d6a6 measures it after a drain, by raising the window until a queue forms, and then paces at a fraction of the highest rate. At three quarters the model gave 1.11 to 1.23,
instead of 1.08 to 1.27, at 62 to 86%. On the cluster, a wait for a core often passed for the queue, and a link then stayed at 2 MB/s of 37 for 10 s. It was removed.

## The cluster

The 40 machines, with 17 GB of files. Each row is one run with the three faults fixed. The healthy p99 was 60 to 66 ms, and the times include about 10 s of detection and grace.

| A shared host's CPU time | Rate ceiling | p99 ratio | Time |
|---|---|---|---|
| Follows the wait for a core | 0.6 of the highest rate | 1.85 | 72 s |
| A quarter of the cores | None | 3.07 | 43 s |
| **An eighth of the cores (kept)** | None | 1.19 | 75 s |

The links carried 5 MB/s on average at an eighth and 10 at a quarter, so it is the bursts that overflow a host's queue. An even limit on each host's CPU time is the only thing here that
bounds them. It meets the ratio at an estimated 10 to 12 MB/s (about 0.7 GB in 65 s). The target is 45 MB/s, and dafce1d reached 30, with a p99 in the rebuild of 127 ms against 71 now. It also slows a shared host whose links are
not limited. Tinmoor has no such hosts.

Two runs on 20 machines of 2 cores taught nothing about links: the hosts lacked CPU time, and 20 groups with the trunk guarantee leave 14 dealers, so each pad costs 7 words.

## A machine's smallest window

With one fragment in flight, a machine was idle whenever its receiver was busy. With two, a local repair in virtual time takes 3.2 to 4.1 s instead of about 4.2 and up to 5.6. Its links allow 2.7.
