# A throttle that yields only to its own delay

## Problem

The throttle of [repair-throttle.md](repair-throttle.md) compared the lower quartile of 5 probes with the lowest round trip of 10 minutes, and allowed 2 ms. On separate machines
any jitter exceeds that, so the window stayed at its smallest size. A second controller charged repair for the whole process's CPU time. With one server per machine, a lost server took 7
times as long as at 0d2f5db, and 40 times if one member jittered.

## Designs

The layouts: **one server** is a group on 15 machines of 2 cores, of which one loses 204 MB, under 50 reads of 64 KB per second. **Group plus 2** is 150 machines of 2 cores in 5 sites, 3.5 GB, under 300
ranges per second. Each row is one run of `test/benchmark/fleet`. The healthy p99 varied from 54 to 69 ms between runs, so ratios that differ by less than 0.2 prove nothing.

| Design | One server: time; p99 ratio | With 10 ms of jitter |
|---|---|---|
| 0d2f5db, a fitted model of CPU time | 20.1 s; 1.06 | |
| No throttle, which is the limit of these machines' network | 11.0 s; 1.73 | |
| **Base from drains, one window per machine and per link (kept)** | 14.0 s; 0.88 | 14.8 s; 1.12 |

Designs that were only reasoned about:

- *Never shrink below the highest rate times the target.* That is provably harmless, but the highest rate is never measured if the window cannot grow.
- *Raise the base whenever shrinking does not help.* Built in the model: it adapts to new jitter in 5 s instead of 25, but four zones on one uplink squeeze each other and
  raise their bases in turn (ratios of 1.4 to 1.6 in some variants). Dropped.
- *Cut the window at once while the last probes show a queue.* Built in the model: 5 to 10 points less of the link at the same ratio. Dropped.

A probe to a member of the group sees the kernel's run queue, Go's, and the network interface, so on a separate machine its window replaces the CPU controller. A host with several servers
keeps a limit on CPU time: there the window's grants and probes cost more CPU time than the steps that they admitted.

## What each change gained, for a group plus 2

The changes are cumulative. About 10 s of each time are detection and the grace period. 0d2f5db took 41.7 s, with a p99 of 164 ms healthy and 202 ms in the rebuild.

| Change | Time | p99, healthy and rebuilding |
|---|---|---|
| The new controller | 36.6 s | 54, 91 ms |
| Jobs of 1 MiB instead of 2 | 36.7 s | 63, 69 ms |
| No dealers in the target group, other dealers for each placement, and twice the link target | 31.5 s | 54, 78 ms |
| A machine's probe after the fragment; 64 KiB in flight from each helper to its processing node | 28.8 s | 69, 85 ms |
| The machine's median instead of its lower quartile; drains relative to the mean load | 31.4 s | 60, 70 ms |

The doubled link target was not kept, because the model misses 1.2 on limited links even without it.

Wrong guesses, each found by logging the windows or by the model:

- A probe at the start of a lease passes before the burst, so windows grew to 30 MB on machines that could carry 1 MB.
- A drain to an eighth of the *limit* does not cut a bursty load at all, so the base included repair's own queue.
- A probe timeout of 200 ms hid every longer queue: an urgent job took 98% of a saturated link.
- A disk that is being rebuilt serves almost no reads, so a limit that starts low never rises. It now applies only once a read has been delayed.

## A shaper with a queue for each source

600 servers on 40 machines, with 300 Mbit/s between sites. The shaper divides a link equally among its busy machines, so a queue builds at the machine that sends most, and the link's
probes from other machines do not see it. Each row is one run, with 0.5 to 2 GB to rebuild. dafce1d had a ratio of 1.31 at 30 MB/s.

| Design | p99 ratio | Time |
|---|---|---|
| The controller above | 15 | |
| A window for each host | 11 to 36 | |
| A rule on the probes' tail | 9.6 | |
| A fixed limit of 450 KB | 2.0 | |
| A fixed 12.5% of the cores | 1.39 | 136 s |
| An adaptive limit on CPU time | 5.6 | 64 s |
| The same, with host windows, and a ceiling on the link's load after a delay of 10 targets | 1.41 | 113 s |

The last design slowed the layout with one server per machine from 31 s to 98 s, and to 52 s without the host windows. That layout has priority, so the host windows were removed
and the ceiling needs a delay of 25 targets. This layout was then
worse than at dafce1d; [fair-links.md](fair-links.md) has the causes.

## Deadline

A floor in bytes per second needs the capacity, to stop at half of it, and a starved rebuild never measures that. With a rebuild that cannot meet its deadline, such a floor
would saturate the links for weeks. So a late job gets a *target* equal to the clients' own queue, which is half of a first-in, first-out resource whatever its speed (the model gives 34 to 50%).
The sender enforces only one fragment per 15 refusals of its arbiter; one per refusal overflowed a link of 10 Mbit/s. Against a lying arbiter, the role rotates.

## The model's limit

Before the ceiling was added, on a modelled link the ratio was 1.04 to 1.25 at 77 to 98% of the spare capacity; 5 of 16 cases are above 1.2, most with readers at 30%. A window keeps a whole round trip of bytes in the queue while
a client's burst lasts. Twelve variants of quantile, round length, step and target moved along one line, on which the worst case reaches 1.2 at 54%. The test therefore has its 70% back, but still
allows 1.3.

## An open-ended range on a slow link

At 20 Mbit/s, 4 MiB of an open-ended range take 2.3 to 2.5 s in most runs and about 2.7 s in up to a quarter. The slow runs remain without drains, and with other refill steps,
startup factors and decreases; the cause is unknown. The target of 5/4 of the shares' transfer time (2.696 s) is therefore missed, and the test has the 4/3 of dafce1d.
