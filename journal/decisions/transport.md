# The transport

## Problem

A small read is 54 share requests and 7 catalog requests. A write is 75 and a commit. Up to 1,000 servers share one
machine in tests, a server must hold 9,000 connections, and a paused server must never block a caller. For large files,
TLS and TCP were estimated at more than half of all CPU time.

## Libraries against a purpose-built protocol

A separate module, `rpccompare` (in commit 0d2f5db, since removed), starts 54 server processes under mutual TLS and sends one request to each per operation.
gRPC 1.86 ran with a pass-through codec, pooled buffers and 16 MiB windows; HTTP/2 is `net/http` of Go 1.26. CPU time covers
the client and all servers. One run of the transport's first version, on a shared 32-vCPU EPYC virtual machine:

| Work | This transport | gRPC | HTTP/2 |
|---|---|---|---|
| 160-byte responses, one operation at a time: ms per operation | 1.9 | 2.5 | 2.6 |
| The same: CPU µs per call | 403 | 601 | 778 |
| 256 operations at a time: operations/s | 3,050 | 1,320 | 800 |
| The same: CPU µs per call | 105 | 321 | 397 |
| 1 MiB requests: CPU-seconds per GB | 2.2 | 3.4 | 3.9 |
| 1 MiB responses: CPU-seconds per GB | 2.2 | 2.9 | 4.5 |

Neither library comes close on small fan-out. Both also need a goroutine per call, and their APIs have no priorities. The
choice is a 20-byte frame over `crypto/tls`, which still does all the cryptography.

## Design decisions

| Question | Choice | Why |
|---|---|---|
| Who writes to the socket | Whoever finds no write in progress; no writer goroutine | An idle connection is one goroutine and no buffer of ours. |
| Cancelling a request whose body is borrowed | Encrypt a batch into memory, then write it | A cancellation waits for one encryption at most, never for the peer, and the body is not copied for safety. |
| System calls | Collect TLS records below `crypto/tls` | It otherwise writes every 16 KiB record separately. |
| Interleaving | Between the three priorities only, in 64 KiB chunks, with `TCP_NOTSENT_LOWAT` | A connection has at most three incomplete messages, which bounds the parser, and Raft's messages stay in order. A second connection for bulk would double the handshakes. |
| Flow control | None per call; one memory budget, and refusal | A read loop that never blocks always sees pings and cancellations. |
| Dead peers | Ping only while an answer is owed; timeouts count checks, not time | No idle traffic, and a process that was paused does not blame its peers. |

## What each later change gained

The wrong guess was that system calls and encryption would dominate a small call. `perf` showed 41% of the samples in
`finish_task_switch` and `_raw_spin_unlock_irqrestore`: on this virtual machine, waking a thread costs tens of
microseconds, and one request woke about five. So every change below removes wake-ups. Each row adds to the previous one;
the figures are CPU µs per call from single runs on a loaded machine, with `GOMAXPROCS=2` on the servers.

| Change | One at a time | 256 at a time |
|---|---|---|
| First version | 361 | 103 |
| Raw system calls on non-blocking sockets (`internal/transport/rawtcp`), which do not wake the runtime's monitor thread | 251 | 91 |
| Hold a request for up to 1 ms while two earlier ones are unanswered | 296 (noise: nothing is held) | 78 |
| Yield before writing a reply while other handlers run | 261 | 73 |
| Run the handler on the read loop | 247 | 71 |

`small-files.md` continues on the real servers.

`crypto/tls` keeps its input buffer for the life of a connection, and doubles it when a read delivers more than one record.
Handing it one record at a time took a server with 9,000 connections, each of which had carried 256 KB, from 765 MB to
458 MB resident. CPU per GB did not change (1.5 to 1.9 both ways).

## What failed or was left out

- Lowering `GOMAXPROCS` alone, from 32 to between 1 and 4, gave 290 to 340 µs per call against 403. Most wake-ups were the
  monitor thread's, which it does not affect.
- The first comparison shared one context among all workers, and a sixth of the client's time went to its mutex. Small share
  reads and lookups now use no cancellable context at all.
- AES-GCM is 37% of the bulk cost and copies in user space 10%. A record layer of our own with a VAES kernel could remove
  much of both, but would replace reviewed cryptography, so it was not built. Kernel TLS was not available to measure.
