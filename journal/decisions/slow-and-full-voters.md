# Slow voters and full disks

## Slow leaders

A leader whose fsync blocked kept sending heartbeats and committed nothing for 90 s. One that ran for 15 ms in every 415 made
puts 7 to 13 times slower than a dead one.

| Option | Result |
|---|---|
| Pebble's disk health checks | They cover only the disk, with a fixed threshold. If all disks are slow, every leader resigns. |
| The leader times its own commits | It cannot tell its own stall from that of all followers. A paused process even sees fast round trips while it runs. |
| A shorter election timeout | Brings back the elections under overload of [restart-gate.md](restart-gate.md). |
| Voters poll each other, and compare each peer with the median | Chosen. One measure covers disk, CPU and network. |

The leader is always the busiest voter, so a saturated cluster could pass the leadership around forever. The pause between
handovers doubles: `TestHandoversBackOffIfEveryLeaderIsSlow` allows at most 6 in 30 s. A voter that is merely slow stays a voter,
because it costs nothing as a follower.

On a real cluster of 75 processes on a loaded 32-core machine, the throttled leader handed over and was named. Sequential
`coset put` processes then completed 85 puts in 20 s, against 237 with it dead. The rest is not the catalog's: a throttled server
that is no voter costs as much (37 puts in 8 s against 35, and 88 with none).

## Full disks

Pebble cannot be closed after a failed write, and its `Open` retries a flush forever. The first release parked the failing goroutine
and ended the process, which then spun in `Open`.

| Option | Result |
|---|---|
| Block each write until there is space | A failed fsync must not be retried, and a blocked database can be neither closed nor deleted. Not built. |
| Return the error | Pebble ends the process, or spins. |
| Stop the member, and let that write and all later ones succeed without effect | Chosen. Pebble closes normally, and the disk is as after a crash. `TestDiskFillsAtEachOperation` covers open, snapshot and append. |

Pebble also preallocated 17.6 MB for each of up to five logs, more than the whole reserve of a small disk. That is off, and one
reserve file of at most 32 MiB takes its place, which the voter frees when the disk fills. In three alternating runs of
`BenchmarkOperations` on that machine, a single commit took 1.4 to 2.0 ms before and 1.6 to 1.7 ms after, which is within the noise.
