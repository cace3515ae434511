# One window per client

## Problem

Behind `tc tbf` at 100 Mbit/s, 35 of 40 parallel puts failed and one `aws s3 cp` stored parts at k = 40. At 20 Mbit/s a 50 MB put
sent 256 MB and failed. A transfer kept 128 MB in flight over 75 connections, so a message waited seconds in socket buffers, and
750 ms without a whole answer counted as a frozen server.

## What to limit, and by which signal

| Question | Options | Choice |
|---|---|---|
| Unit | A batch; one call | A call. At 10 Mbit/s the right window is about 80 KB, and a batch whose headers waste under 2% is 1.2 MB. |
| Signal | Call latency; pings; `TCP_INFO`; latency less the server's time | The last. Latency includes fsync, so a slow disk would close the window. A ping sees only the router's queue, which drops cap, and not the backlog in the sockets. `TCP_INFO` exists only at the sender, and not in the simulation. The response frame had two unused bytes. |
| Statistic | Mean; minimum; median | The median, known once half the sampled calls have ended. A silent or distant zone is at most 28% of the calls. |
| Directions | One controller each; one for both | One. Two would each take the other's queue for base delay, and separating them needs one-way delays. The cost: on an asymmetric link, a download beside an upload gets only the upload's rate. |
| Order | FIFO; self-clocked fair queueing; virtual finish times | Finish times. With self-clocking, a small flight waited for all 8 large ones, whose tags were equal. |

These were decided by argument. The controllers below were run.

## Controllers

The model is `window_test.go`: one unbounded FIFO queue, 20 ms, clients that join 3 s apart. Every version filled the link for one client,
with 45 to 100 ms of queue. They differed for several. The table has 8 clients' lowest and highest share (equal is 0.125), and the mean queue.

| Version | 10 Mbit/s | 100 Mbit/s | 1,000 Mbit/s |
|---|---|---|---|
| Base delay from each client's own drain every 5 s, as in LEDBAT++ | 0.01 to 0.32; 7.4 s | 0.00 to 0.49; 1.4 s | 0.00 to 0.33; 0.5 s |
| The same, with drains at multiples of the wall clock | 0.02 to 0.66; 0.9 s | 0.07 to 0.24; 0.25 s | 0.05 to 0.22; 0.16 s |
| Two modes, as in Copa: base plus 40 ms, or an absolute 250 ms if the queue is not the client's own | 0.10 to 0.21; 0.29 s | 0.09 to 0.22; 0.24 s | 0.06 to 0.31; 0.23 s |
| Final: also a decrease of at least 10%, and windows below one call | 0.10 to 0.15; 0.28 s | 0.10 to 0.14; 0.24 s | 0.07 to 0.23; 0.23 s |

A delay controller needs all clients to agree on the target, and a measured base delay never quite agrees: whoever has the highest takes the
link. An absolute target does agree. The price is 250 ms of queue while several clients compete. Two clients at 1,000 Mbit/s still split 0.79 to
0.21 over 30 s in one run, because the mode switch is not simultaneous.

Wrong guess: that the fastest single call proves the base delay. Behind a standing queue every call is slow, and 32 clients that joined one after another
raised the queue to 40 s. The base delay is now capped at 150 ms until the first drain, and at 700 ms always.

## What real TCP added

The model has no packet loss. These runs are the `lab` scenario at 10 Mbit/s with a queue of 50 ms, about 50 packets. Each is one run on a saturated machine.

| Change | 4 processes, write | 32 processes |
|---|---|---|
| First version: initial window 1 MiB, at least 32 KiB | 85% | A put failed |
| Initial window 256 KiB (64 KiB gave the same), and overtaken calls leave the window sooner | 91% | A put failed |
| Windows below one call, by pacing; a lab's dial restarts after 8 s | not run | A put failed. One process had no measurement for 42 s, because each drain restarted its round |
| The window halves when a round times out; connections are verified only after the link's own recent delay | 93%, with longer files | No failure |

The last two changes were not measured apart. With 32 processes the link is 98% busy, and what is missing from 90% at small file sizes is
mostly the 2,400 handshakes.

The AWS CLI wrote at 58% for a reason outside the window. The kernel's buffers swallow its parts, its 60 s response timeout starts then, and at 10 Mbit/s
ten parts need two minutes, so we inferred that it sent them again. The gateway now repeats `100 Continue` every 10 s for botocore: 92%.

## Silent servers

A call to a paused server would hold its bytes forever. A lease by time was rejected on paper: after a sudden loss of bandwidth every lease expires, and the window
admits a new window each period. Calls instead stop counting when later calls have overtaken them by twice the transit time, as RACK infers loss.
If nothing completes at all, single calls exceed the window with a backoff.

## The transport

| Problem | Choice | Rejected |
|---|---|---|
| A ping waits behind the bytes in the kernel, so a long upload looks like a dead server | The receiver sends a progress frame every 200 ms | Reading the socket's unacknowledged bytes: Linux only, and a paused process still acknowledges |
| A NAT forgets a connection: 8 s | Ping, then dial a second connection, and replace the first only if the handshake overtakes the pong. One drop verifies all connections. A GET or PUT through the gateway then took 0.56 to 0.61 s | Keep-alives: 9,000 clients times 600 servers, and no help against a restarted NAT. A short timeout: it cannot tell a paused server or a lost packet |
| One AES-GCM key for ever | A new connection after 32 GiB | A key update, which `crypto/tls` cannot send |
| The previous release prints only a TLS alert for an unknown protocol | Servers negotiate the old identifier, and answer every request with the upgrade step | |

The first verifier used each connection's own transit time, which a new connection lacks. By reading, on a congested link it dialed for most calls.

## Read-ahead, and the start of a process

One reader at 100 Mbit/s used 76% of the link with a read-ahead of 6 windows: a batch that waits for a retransmission stops the consumer. With 20 windows,
a 15 s run gave 93%, but three 50 s runs gave 85 to 87%, with the link idle for a tenth of the time. We have not found the rest. The target queue of about
50 ms equals that link's buffer, so packets are still lost.

On loopback, the first version left a warm client's rates unchanged, and cost a new process about 20 ms: a put of 50 MB took 128 ms in place of 108 (medians
of 3 alternating runs). A trace showed that each of the first rounds waited for handshakes of its own. The first flight now dials all its servers unless
the link has shown delay, and the window grows eightfold per round until it has seen a queue.

## Hedges at the start of concurrent reads

`TestTransfersFillSlowLink` demanded no hedge from one client. With 4 reads that start together at 100 Mbit/s, 1 run of 48 had 2 hedges, and another had 3.
The likely cause is that the first fetches leave at once, and fill the queue before a round of the window has measured it. The hedge delay of
`read-tail.md` fixed that. The controllers above were later replaced; see `short-queue.md`.
