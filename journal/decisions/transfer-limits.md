# What limited transfers after extents

## Problem

With [extents](extent-writer.md), cold ranges on modelled disks fell from 83 to 70 per second, and the mix's median rose from 0.8 to 2.7 s. [At full size](time-breakdown.md), transfers
took 2.5 times their limit on idle cores and disks. All real-time runs below shared 32 cores with other work, at a load of 100 to 750, and are single runs. Only their counts are results.

## The window on a busy host

One run of the mix had not ended after 10 minutes. Each gateway moved about 3 MB/s in reads of 5 KB, and was mostly idle. The window keeps the lower quartile of the transit time within
8 ms of its minimum, plus a term that grows as the rate falls. A wait for a core is part of that time, and no window shortens it: 20 ms of it allow 11 MB/s on any link (computed).
That may also explain the client that read under 10 MB/s at full size, and the slow periods in [disk-model.md](disk-model.md). Neither was run again.

| Option | Verdict |
|---|---|
| Ignore a delay that `TCP_INFO` does not show | Not built: a relay, and a short router queue, also hide the delay from it |
| A floor at the recent highest rate | Not built: a client would not yield to one that joins |
| **Add 8 times the lateness of a timer to the target**, up to 150 ms | The mix ended, at 167 MB/s and a load of 550 to 660. The factor is a guess. An idle host and virtual time have no lateness, so nothing changes there |

It does not cover servers that wait for their cores while the client does not.

## The window's first step

`TestTransferDoesNotDelayColleaguesRanges` failed at times: a new client's window went from 256 KB to 2 MB on a link of 50 Mbit/s, and needed a second to return.

| Guess | The test's p99 in ms, of 12 to 18 runs; its limit is 155 |
|---|---|
| Unchanged | 96 to 131; up to 171 in other runs |
| The decrease is too slow: undamp it for long queues | 95 to 153 |
| The dials spread the first calls | 97 to 141 |
| A zone's first sample passes its queue off as distance | 96 to 134 |
| **The first call of a burst counted as the whole load**, and decided a round of two samples | 96 to 100 |

Printing the samples found the cause at once, and should have come first.

## Readahead

The store detected few evictions. It probed the first page of a read, which the previous read had loaded. A miss on the read loop loaded the rows before the probe. And each new window
suspended the probe for 250 ms. Each stream also began again with windows of up to 4 MiB. Now one estimate per disk holds how many bytes of windows the cache keeps, and each stream gets its part.

A throwaway simulation put the tracker on one modelled disk with 16 MiB of cache: 10 files with Zipf popularity, each read as 10 parallel ranges. Cells are the median per file, and disk time per GB.

| Variant | 3.4 files/s, reads of 50 KB | 6 files/s, reads of 100 KB |
|---|---|---|
| No readahead | 54 s; 1,860 ms | 36 s; 920 ms |
| Before | 19 s; 1,070 to 1,150 ms | 8 to 11 s; 560 to 590 ms |
| Only the 100 ms in place of 250 | 5.7 s; 840 ms | 5.7 s; 490 ms |
| All but the estimate, and so with no limit | 24 s; 1,080 ms | 6.6 s; 530 ms |
| All but the 100 ms | 3.3 s; 710 ms | 5.5 s; 510 ms |
| **All** | 1.5 s; 360 ms | 0.7 s; 220 ms |

With 1 GiB of cache, both versions made 8 to 14 seeks per GB. At 50 ms a busy disk passed for evictions, and that rose to 9 to 21.

**Beyond saturation it still thrashes.** When ranges wait seconds for the gateway's memory, the disks read up to 4 times the bytes, in the simulation and in a real run. Turning readahead off below a least window,
or not filling the gaps between readers, cut that to 1.0 to 1.7, but cost 5 to 150% more disk time below saturation. Neither was kept. What removed the cliff in every variant was the size of the reads:

| From 4 transfers on, a range of 8 MiB is | Simulated, at 4.4 files/s | Gateway's CPU-s per GB with s5cmd, 3 alternating runs | Servers' |
|---|---|---|---|
| Two batches | 1.8 to 9.7 s; 540 to 940 ms | 5.7 to 5.8 | 9.4 to 12.0 |
| **One**. Ten of them fit since the default memory is 1 GB | 1.8 s; 370 ms | 4.5 to 4.7 | 8.8 to 9.6 |

The second binary also had other changes. The real mix, which was offered several times what the host could compute, made 335 and 336 seeks per GB with two batches, and 201 with one. Its median on a quiet machine is not measured.

## Cold ranges

A range costs one seek on each of 54 to 57 servers in either release. 790e806 read from a part's key block to its trailer, which filled the cache of the benchmark's small dataset as a side effect (inferred).
A short read of an extent that misses now reads 32 KiB more, for 2% of a seek. Runs at 30% of the disks' time gave 64 ranges per second before, and 72, 76 and 80 after. **That gain is cache hits.** Uniformly random ranges
of 2 PB get none, but a region query that continues does.

Reads of 4 KB took the same CPU time as in 790e806: 6.8 to 7.2 against 7.3 to 8.9 s in the client for 4,000, and 20 against 19 to 23 s on the servers. Their rate was not measured on a quiet machine.

## Writes wait for their acknowledgement

`go run ./test/benchmark/virtual -run TestTransfer`: 500 MB, 10 Gbit/s, 20 ms between zones, modelled disks and unlimited cores. It preceded the changes above.

| | MB/s | The link's limit | Seeks per GB on a server without a voter |
|---|---|---|---|
| Write in 10 parallel parts: a new client; a warm one | 294; 331 | 700 | 62; 44 |
| Write a stream | 438 | 700 | 42 |
| Read: open-ended; in parts; with a length | 656; 917; 902 | 975 | 34; 2; 14. The second overlapped the first one's readahead |

A round of 10 parts takes 120 ms to send, and as long for the sync and the commit, during which the S3 client may send nothing. Two syncs per round would overlap those, for 26 more seeks per GB (computed). The target for seeks
won. At 1 Gbit/s the wait is a tenth of a round. A part and a completion each take 2 round trips (`TestRoundTripsOfMultipartUpload`).

## The gateway's memory

- A part now reserves its memory only once the MD5 can take it. Before, later parts held all reservations while the next one waited for admission. `TestPartsBeyondAdmissionAreNotReadBack` sends 30 parts in reverse to 13 slots.
- Beyond one stalled short download per MB of the limit, the one that has stalled longest is reset. A first version refused new ones, which let idle responses block the others. A refusal now
  ends its connection within 0.5 s. Connections without a request, and the executable, are still outside the limit.

| s5cmd, 100 files at once, parts of 5 MiB | Limit | Peak resident | Read back |
|---|---|---|---|
| 300 parts: before; after | 1 GB | 738; 724 MB | 1.5%; 0.5% |
| The same, beside 20 parts in reverse whose first stalls for 20 s | 256 MB | 213 MB | 15%, with that upload |
| 500 parts, which took 56 s | 1 GB | 780 MB | 26%; a part stops waiting for the hash after 25 s |

## Not done

- **CPU time.** A read is GCM 18%, the code 14%, copies 12% (two thirds of them in `crypto/tls`), socket reads 10%, BLAKE3 8%, and the response 7%. Without any overhead that is about 3 CPU-s per GB on this host.
  A VAES kernel for the rows would save about 6% of a read and 3% of a write, and the gateway's copy at most 4%. Neither reaches a target, and the first is cryptography of our own. With s5cmd, a write is 32% MD5,
  half of it for each part's Content-MD5, and 11% SHA-256.
- **One budget.** The client's and the gateway's are still separate fractions of the limit.
- **Even groups in a small cluster.** Choosing a placement by its free space would defeat the readers' guess from the key, which saves a round trip.
