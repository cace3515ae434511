# A range in one round trip

## The problem

At 20 ms a range took a lookup and then a fetch. It fetched the key block and the trailer's row each time, which was 42 of the 109 KB of a 4 KB
range. The lookup carried every part, and an open-ended range needed 6 round trips for 1 MiB.

## Fetching beside the lookup

Leases would save the lookup, but make safety depend on clocks. The client therefore guesses, and the lookup stays as it was. A wrong guess costs
one fetch of at most 8 MiB, so a key that was just found changed is not guessed again, and a client's own writes drop its entry.

A cached record could be a lie that never heals, so a version is dropped after any failed read. Cached placements go stale, so a lookup asks for the
parts again whenever the map shows one of them moving.

## Parts

| Option | First read of 10,000 parts | Verdict |
|---|---|---|
| Send the list once, then only the version's ID | about 750 KB (computed) | Each `coset get --range` is a first read. Kept for share format 1 |
| The table of parts in the head's payload | one more row, 55 KB (computed) | Doubles a small range |
| Voters build a tree on demand and cache it | a scan of 10,000 records per voter and file | Slow for cold files |
| Pages of 16 with stored tree paths (chosen) | 29,509 bytes against 27,035 for 10 parts | 1.09 times; later reads 1.00 |

With pages alone, a random range of a long file would always miss and take two round trips. So a client that reads a second region loads the rest in the background.

## Read-ahead

Bytes on the link and round trips until the last byte, in virtual time. The limit was twice the earlier bytes.

| Rule | 1 MiB, then dropped | Worst ratio from 50 KB to 8.5 MB | A long range at 1 Gbit/s |
|---|---|---|---|
| Before: 170 KB, then as much as consumed | 1.6 MB; 6 | 1 | 90% of the link |
| 340 KB, then twice; refill at half | 3.2 MB; 3 | not measured | 84% |
| The same, refill at a sixth | 3.8 MB; 3 | 2.35 at 1 MiB | 93% |
| 1.5 times, faster from 2 MiB on | 2.8 MB; 3 | 2.8 | not measured |
| 1.5 times, faster from 6 MiB on, two batches per round trip (chosen) | 2.6 MB; 3 | 1.8; mean 1.15 | 93% before the last step |

Refilling at half failed because the memory budget shortens batches, so only half the target was ever in flight. On a link of 20 Mbit/s, 4 MiB
take 2.5 to 2.7 s instead of 3.4, of which the shares need 2.2. I first set that test's limit at 2.7 s, but a round in which the window drains the
link's queue falls into some runs; the limit is now 2.9 s.

New connections at the start of a part needed no work of their own. With 20 groups and 1 Gbit/s, a first read of 16 parts took 1.51 s and a second 1.42 s.

## Slow start after idle

A range of 2 MiB after 0.5 s of silence, at 20 ms and an MTU of 1,500, on a loaded machine; the medians of three runs:

| Servers | ms |
|---|---|
| CUBIC, kernel defaults | 77; 77; 77 |
| CUBIC, `tcp_slow_start_after_idle = 0` (chosen) | 39; 37; 37 |
| BBR | 37; 38; 36 |

A process can select BBR only if the module is loaded and allowed, and no socket option turns the restart off. So the package sets the sysctl.

## Servers that return empty

A server without the share was avoided for one second, so it cost a read a round trip every second until it was rebuilt. The penalty now grows
to a minute, and a group that the placement is leaving is avoided from the start.

## The gateway

In the profile of small ranges, the lookup was 7% of the gateway's CPU, and 3% went into decoding CBOR, which includes the parts. Known versions now
leave the parts out. Bounded ranges were sent in writes of 32 KiB for their first 2 MiB, which only open-ended ones need, and each part of a parallel download
displaced a cached block. These changes were measured only together with the rest.

## Result

The first release and this version alternated on an idle machine, through the gateway, both with the sysctl. `docs/reads.md` describes the load.

| Work | First release | Now |
|---|---|---|
| 20 ms, up to 1 MiB: median, ms | 45.9; 48.9; 49.5 | 23.7; 23.6; 23.7 |
| The same, p99 | 145; 149; 156 | 73; 72; 73 |
| 20 ms, up to 4 MiB: p99 | 237; 237; 237 | 105; 107; 109 |
| 20 ms, one stream, MB/s | 191; 219; 208 | 220; 206; 201 |
| Fetched for a range dropped after 64 KB; 400 KB; 1 MiB, in KB | 426; 1,025; 1,602 | 413; 1,170; 2,743 |
| Loopback, ranges of 16 KB per second | 3,739; 4,044; 3,387 | 6,192; 6,411; 5,404 |

The p99 up to 1 MiB misses 70 ms: it is the open-ended ranges that need a third round trip. The stream is probably bound by the tunnel, since both versions
reach the same rate; in virtual time it gets 500 MB/s of a 10 Gbit/s link, against 400 before. These runs precede the last step of the read-ahead.
After it, on a busier host, the medians were 23.9, 24.0 and 23.8 ms, the p99 up to 1 MiB was 74 ms in all three runs, and that up to 4 MiB 108, 122 and 107 ms.
