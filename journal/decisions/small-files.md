# Small files: what a request costs on the servers

## Problem

At the baseline, 4 KB files at 256 concurrent operations cost 4.4 ms of CPU per read and 9.7 ms per write, clients and servers
together, which gave about 5,400 reads/s and 2,400 writes/s on 32 cores. A server's profile during reads had 28% in context
switches, 13% in the runtime's monitor thread and 13% in growing the stacks of new goroutines. The read itself was 8%.

## Method

75 processes on one ext4 disk, `coset bench` at 256 concurrent operations, CPU time and context switches from `/proc`. The
machine had a load average of 200 to 500 from other work, so rates meant nothing, and CPU figures vary by about 15%. Compare
figures only within a row. `docs/benchmarks.md` has the results on a quiet machine.

## Each change alone

| Change | Measured | Before | After |
|---|---|---|---|
| Hold requests by their method's queueing delay (1 to 10 ms), and grow a handler's stack in one step | server ms per read | 3.6 | 3.3 |
| | server ms per write | 12.6 | 9.7 |
| Serve cached reads on the read loop: `preadv2` with `RWF_NOWAIT`, and a non-blocking write of the replies | server ms per read | 3.3 | 1.8 |
| | context switches per read | 53 | 17 |
| Store all waiting small shares from one goroutine, with one commit | server ms per write | 9.7 | 9.0 |
| Timer slack of 500 µs (measured here at 250 and 1,000) | server ms per write | 9.9, 12.4 | 7.1; 6.0, 7.4 |
| | context switches per write | 177, 198 | 89; 57, 82 |
| Serve lookups on the read loop while they are fast | voter ms per read | 0.83, 1.09 | 0.62, 0.73 |
| Serve cached 255 KiB reads on the read loop (50 MB files, one at a time) | context switches per file | 2,930 | 1,926 |

Two changes follow from profiles and were not measured alone. Applying a commit read and rewrote the bucket's, the lab's and
the placement's counters up to three times, and Pebble reads were 13% of a voter's time; the state machine now caches them.
A lookup cancelled its seventh request, which cost a cancel frame, a ping and a pong; it now lets the answer arrive.

## The monitor thread

While any goroutine runs or is in a system call, Go's monitor thread sleeps for 20 µs at a time, which the kernel's default
slack makes 70. During one fsync it wakes a dozen times, and it took 23% of a server's CPU during writes. The options:

| Option | Outcome |
|---|---|
| A raw `fdatasync` | Rejected: a slow disk would stall the garbage collector, and with it the whole process. |
| `io_uring` or AIO | Not built: it bypasses the file system interface through which the fault tests inject errors. |
| A larger timer slack | Chosen. Only the parent can set it for that thread, so `coset dev` and the systemd unit do. Timers fire up to 0.5 ms later. |

`large-files.md` had rejected a slack of 1 ms for fear of latency. In consecutive runs on one otherwise idle machine, a single
client's median write took 8.1 ms with 500 µs and 15.0 ms with the default, and 256 clients wrote 2,483 against 1,858 files/s.
The host was contended, and more so in the second run, so this shows no harm and does not give the size of the gain.

## Overload

The servers' refusal of excess requests was meant to prevent a collapse, and did not. One client offered 15,000 operations/s
for 3 s, six times what the loaded machine could serve: 43,540 of 45,154 operations failed, and 31 per second succeeded. An
operation needs 54 servers at once, and with all of them in progress nearly each one missed a server and retried.

The client now admits 768 lookups, 768 fetches and 768 small writes at a time, and queues the rest in order. The same load
then had no failure, at 2,590 operations/s. A slot expires after 3 s, because a write may wait for its input, which may be a
read of the same client. Overload from thousands of separate clients still depends on the servers' refusals and the clients'
backoff; it was not measured here.

## Wrong guesses

- Batching the writes in one goroutine was expected to halve their cost, and gave 7%. The store already shared fsyncs. The
  cost was per batch, not per request.
- The first runs of the inline bulk read looked slower (230 to 320 ms of CPU per file against 170). Overload had made the
  preceding writes skip servers, and a profile of the next run showed repair running during the reads. The CPU gain of that change is
  therefore unmeasured; only the context switches are clear.
- A restart with a million shares was expected to need work. It takes about 2 CPU-seconds and 220 bytes of heap per share
  (`BenchmarkOpenMillionShares`), so it was left alone.

## Not done

- Delaying a commit to collect a larger batch would raise peak writes on one machine, and add latency for every moderately
  busy client. It was not built.
- After these changes the read profile is flat: outside the kernel's scheduler, no function has more than 4%. The remaining
  cost is 61 messages per file, which the code's dimension sets.

## Counts after write tokens and the index on disk

One run each with `coset bench` on 75 processes, at a load average above 200, from `/proc`. The servers' figures are sums over all 75, and include their idle work.

| Per write | Servers: CPU ms | read and write calls | wake-ups | Client: CPU ms |
|---|---|---|---|---|
| 4 KB, 128 at once: first release; now | 9.3; 13.6 | 45; 72 | 103; 147 | 1.8; 3.4 |
| 8 MiB, 8 at once: first release; now | 174; 255 | 1,491; 2,014 | 1,827; 2,386 | 71; 70 |

The largest item of the servers' profile after context switches was the search of Pebble's memtable, 8%, on every server. In the client, the write key and the signature took 4%, and the encoding of the 75 headers 5%.
None of this is removed yet. The window of `short-queue.md` changed nothing measurable in three alternating runs.
