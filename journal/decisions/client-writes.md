# Client writes: stragglers, retries and memory

## One slow server per group must cost nothing

At k = 54 the write rule needs 14 of 15 servers in every group, so the only slack is one server per group. A window
that waits for all 75 answers would turn any pause into a stall. A window that drops late servers at once would turn
scheduler noise into local repairs, the most expensive work that the cluster does per byte.

Choice: a batch leaves the window when the servers that accepted it satisfy the write rule. Each share has its own
buffer, so a straggler pins only its own bytes. It is dropped when its backlog passes a sixteenth of the window (8 MiB
of share, or 350 MB of file, by default) and the rule holds without it.

## Frozen or slow?

When two servers of a group stop answering, the write can wait or start again at a lower dimension. Starting again by
mistake stores 2.7 bytes per byte instead of 1.8, and a slow fsync looks exactly like a frozen process. So the writer
pings the servers that it waits for. One that answers no ping for 750 ms is frozen; one that answers gets half the
timeout. With a group paused, a 50 MB `coset put` from a new process took 1.6 s, against 0.5 to 0.9 s before, on a busy machine.

## A long stream that loses a group

A retry must encode afresh, and a pipe cannot be read twice. Options, compared on paper:

| Option | Why not |
|---|---|
| End the segment at the loss and continue the version with another | The first segment has 60 shares at k = 54. It is readable but fails the write rule, so it may not be acknowledged. |
| Cut every stream into segments that fit in memory | Hundreds of segments for 20 GB, each with 75 fsyncs and a catalog entry. 100 parallel gateway uploads have no such memory. |
| Spool to a local file | Plaintext on the gateway's disk. |
| Refuse | Loses hours of a sequencer's output to an event that the cluster is built for. |

Choice: the surviving servers are the replay buffer. They hold rank 56, or 54 with two more losses. The writer ends the
segment there, never registers it, and starts again with that segment's reader followed by the rest of the stream.
It costs nothing until a failure, and then one more read and write of the prefix.

The ended segment is authentic under the object's key, so a lying catalog could serve it as a truncated file. Its
trailer therefore says that it is truncated, and the trailer's length is stored last, where file contents cannot
imitate it.

## The memory budget never blocks

A semaphore deadlocks here. A copy through the gateway is a write that consumes a read of the same client: once
read-ahead holds the budget, the writes that would drain it wait forever. Stalled downloads starve everyone the same way.

Choice: each transfer gets an equal part of the limit and waits only for its own batches. One with nothing in flight
always gets 4 rows, beyond the limit if necessary. The bound is the limit plus under 1 MB per transfer.

Wrong guess: that a transfer should always split its part into three batches. With 100 parallel 20 MB transfers in
128 MB that gave 4-row messages, and the gateway's benchmark measured 50 CPU-seconds per GB written against 18 for one
stream. A small part is now one batch, because the other transfers provide the overlap.

## Second design: a state machine, one admission point and one deadline

The sections above describe the first design. Three faults ended it. 10,000 concurrent small puts without a size bypassed the slots and each overdrew the
budget: 9,000 failed, with 1.2 GB of buffers. A pause in the caller's reader used up the retries. And a client that lowered k on its own
evidence did so for a full link, a busy CPU or a firewall.

Package `upload` now holds the decisions, without I/O or a clock, and `transfer.attempt` executes them.

| Question | Choice | Rejected |
|---|---|---|
| Where a write waits | For the memory of its encoded shares, in order. Responses free that memory whatever callers do, so this wait cannot deadlock. A quarter of the limit is always available to it | Slots with a lease of 3 s: one producer that feeds 10,000 pipes needs all of them open, and each expired lease is an overdraft |
| A stream of unknown length | Its first 128 KiB are read before admission, into a buffer that grows only for bytes that have arrived. If all such buffers wait and nothing is in flight, one overdraws per millisecond | Reserving a batch before the read: 470 KB for each waiting pipe |
| When to give up late servers | Only if that helps: another placement, or the map's lower dimension, can do without them. Never if most are late | Restarting after 750 ms: on 5 groups the next attempt has the same servers |
| A lost connection | The message is sent again if the network can explain the loss. A reset or a refusal drops the server, which may have lost its ranges | Always dropping: an outage of 8 s ended every stream |
| Timeout | One `Deadline`. Moving bytes keep an attempt alive, only a new furthest offset justifies another attempt, and waits for the caller or behind other transfers are subtracted | One clock for both: attempts that fail at the same point would repeat forever |

The cost of taking k from the map alone: when a group of a 5-group cluster dies, writes pause until the map shows it, about 5 s in place of 1.

On 75 processes, on a saturated machine, 10,000 concurrent puts of 4 KB took 12 to 15 s as files, as streams, and as pipes that one producer fed in
turn. None failed, retried or got a lower k, and the peak was the limit of 128 MiB. With the cluster, 64 writers and 8 busy loops on 2 cores, none of 1,418
segments had a lower k.

## Rewriting

`Rewrite` is a read and a conditional write by a client, because only a client may see the data. It keeps the parts, since S3 checksums are per part. The catalog
carries the charges and the modification time over: otherwise an administrator's rewrite would move every lab's usage to the administrator, and every
`sync` would transfer the bucket again. It checks that the size is equal, which is all that it can compare.
