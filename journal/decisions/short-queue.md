# A short queue on a lab's link

## Problem

The client's window aimed at 50 ms of queue, and at 250 ms beside another client. A colleague's region queries took 5 times as long during an upload. Its signal was the
median over all calls, which hid a queue on the path to one zone. Repair had a second controller for the same job.

## Result

The p99 of ranges of up to 256 KiB beside another process's transfer, at 200 Mbit/s; one run each, on a machine that other work saturated.

| Where | Alone | Beside an upload: before; after | Beside a download: before; after | Link used, after |
|---|---|---|---|---|
| Namespaces with `tc tbf`, no delay | 24 to 26 ms | 231; 54 | 228; 69 | 94 to 97% |
| Virtual time, 20 ms | 37 ms | 174; 54 | 84; 54 | 98% |
| Virtual time, only the path to one zone is limited | 23 ms | 145; 52 | not run | 98% |

With 20 ms added to both, the first row gives 1.6 and 1.9, where it gave 5.7 and 5.6. The last row misses a ratio of 2. The 52 ms are a hedge: its 3 spare shares cannot replace a
zone, and later reads avoid that zone. These runs precede the change of the quantile below.

## The design

The window uses `congestion.Controller`, and drains with repair at multiples of 5 s. The model is `window_test.go`.

| Step | Why, with the model's numbers |
|---|---|
| The base is the lowest delay, known from the first call | Most transfers end before a drain could measure it |
| The target is 8 ms, plus 8 ms times the square root of 25 MB/s over the own rate | With one target for all, a base that is 1 ms off gives a sevenfold share (computed). Now 8 clients stay within 0.5 to 2.1 of equal shares |
| Every window drains every 5 s | With an interval that grew with the base, a client that joined a queue skipped the others' drains: 2.9 s of queue with 32 clients at 10 Mbit/s |
| A drain raises the base by a quarter of the gap, and fully only after the limit has fallen to a quarter | One drained sample as the base gave shares of 0.3 to 2.2 with 8 clients at 1,000 Mbit/s |
| A timer ends the drain | Waiting for the next completion cost 2% at a round trip of 150 ms |
| The window refills in 4 steps | With 32 clients at 1,000 Mbit/s the highest share fell from up to 6 to 1.3 |
| Only the path with the longest queue feeds the controller; steps take a cube root; growth waits until a whole window is delivered | On one narrow path the same step moves the queue five times as far. These were measured only together |
| The start of a range passes the window by up to 50 ms of the link | By argument: a drain covers 2.4% of the time, which would be the p99 |
| A round's delay is its lower quartile | With the median, CPU contention left one process 70% of 100 Mbit/s for its write; with the quartile 88%. One run each |

## What failed

- One controller per zone, with the smallest limit as the window. It was the fairest at high rates, but on a slow link each controller had a sample every 2 s, and 32 clients kept 1.2 s of queue.
- Aiming at the foreign delay, as repair does, to get half of a link that others fill. Each client took the others' queue for foreign, and 32 of them reached 3 s. So beside a
  sender that keeps a long queue, a client now gets only the share that its own target gives.
- Restoring the limit when the base rises. A sample from the refill triggered it, and its burst triggered it in the others.
- Feeding the controller from the last bottleneck path for a second. Utilization of that path fell to 47%.

## Left

If one path is far narrower than the others, the first flights are sized for the wide ones. In the model, with 20 Mbit/s beside unlimited paths, the queue then averaged 240 ms between the 10th and the 20th second.

32 processes that start together at 10 Mbit/s spend half of the link on handshakes, and their dials time out. On the saturated machine a get failed in the previous release too: the fetch ended with 53 shares, and
its successor began from nothing. A fetch whose own shares were slow now keeps them and repeats the failed dials. With that, and with a window that halves after each second without a delivery, one run of one passed; three earlier runs of this design had failed.
