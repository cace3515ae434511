# A link's window overfilled a slow link at its start, and sometimes never filled a fast one

**Found by** a CI run: `TestRebuildLeavesTheLinksQueueShort` measured 216 ms against its bound of 200 ms.

**Symptom.** The test runs in virtual time, but its result depends on the order of goroutines. The race detector's build randomizes Go's run queue, and an ordinary build does not.
Setting `randomizeScheduler` in `runtime/proc.go` with `go test -overlay` gives the same distribution at a tenth of the CPU time.

**Causes.** The slow read was always the first, which coincides with the startup of the windows.

1. One probe without a queue multiplied a window by 1.73. At 10 Mbit/s a probe can pass between two fragments on a full link. The first fragments of a connection also stay unacknowledged
   for about 45 ms longer, by reading for the receiver's origin check, so the link did not show their load. Windows reached 111 to 256 KiB, where a round trip holds 14 KB.
2. A fragment had at least 16 KiB, which is 13 ms of that link. The smallest window gave one probe per round trip.
3. The read preferred the wiped group. It waited for 14 dials, then for their refusals, and then asked other servers: five or six round trips, although its open connections had rank 54.
4. On a long round trip a round has two probes. If both reached a late server, the startup ended, and the window then grew by a tenth per round.

**Fix.** A probe in the startup adds at most the bytes that were delivered since the previous one. Only a round of five probes that are all delayed ends the startup. A window below 128 KiB
has fragments of an eighth of it, and at least 4 KiB. A read with spares that would wait for a dial also asks connected servers that reach rank k, with spares.

| Code | Scheduler | Runs | Longest read: median; highest | Above 200 ms | Largest window |
|---|---|---|---|---|---|
| Before | Ordinary | 18 | 94; 115 ms | 0 | |
| Before | Race detector | 16 | 150; 265 ms | 3 | |
| Before | Randomized | 24 | 123; 282 ms | 3 | 256 KiB |
| The window's changes | Randomized | 20 | 132; 193 ms | 0 | 114 KiB |
| **Those and the read's (kept)** | Randomized | 20 | 41; 83 ms | 0 | 131 KiB |

In the link model, with 100 seeds:

| Startup | Time to 80% of 10 Gbit/s: median; highest | In flight at 10 Mbit/s: median; highest |
|---|---|---|
| Before | 480 ms; over 3 s | 80; 96 KiB |
| Steps bounded by deliveries, and the new end | 560; 600 ms | |
| **With small fragments (kept)** | 440; 480 ms | 55; 73 KiB |
| Steps of 1.5 times the deliveries, fragments of a quarter | 400; 440 ms | 53; 80 KiB |

**Cost.** A window below 128 KiB sends up to four times as many messages. A server of 0.5.0 rounds a grant up to 16 KiB, so the smallest window can have 64 KiB in flight during an upgrade.
A read after a restart of servers asks up to 14 more.

**What remains.** Probes still met up to 99 ms in the test's first seconds.

**Tests.** `TestStartupDoesNotOverfillASlowLink`, `TestLateProbesDoNotEndTheStartup`, `TestFetchNeedsNoDialIfConnectedServersSuffice`.
