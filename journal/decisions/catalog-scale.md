# A catalog of 50 million entries

## Generating it

The first benchmark applied every commit through the state machine. On a machine with a load average above 200 it managed 8,400 per
second, so 50 million would have taken 100 minutes. Reads from Pebble took half of the time in `Apply`, and CBOR about a third.
The benchmark now writes the four lasting records of each commit as sorted tables, in under 2 minutes on 32 cores, and a test checks
that they equal what commits write. The price is a fully compacted database, which flatters lookups somewhat.

Ten copies would take 120 GB, so the voters start from hard links to one database. Only the new voter has its own copy.

## Results

[benchmarks.md](../reviews/benchmarks.md) has the table. The ratio of lookup p99 at 50 million to that at 1 million was 0.81, 0.91 and 1.00 in the runs whose
virtual CPUs waited under 0.2 s for the host, and 1.46, 1.68 and 3.20 in those that waited 31 to 92 s. One run thus missed the target of
2. In the undisturbed runs the median latency did not depend on the size.

A first attempt on a shared machine with a load average of 250 to 400 gave a ratio of 2.47. There the new voter received about 4 MB/s, a
starved leader lost its term after 2 minutes, and the transfer began again; the attempt was abandoned. On the quiet machine it took
4.5 minutes for 12 GB, about 45 MB/s. The transfer was not profiled. It cannot resume under a new leader, which would matter for a catalog
several times larger.

## Listing after a million deletes

A page seeks past each common prefix, so it does not depend on the size of the bucket. It does step over Pebble's tombstones.
`BenchmarkListingPage`, milliseconds per page of 1,000 keys, on the busy machine:

| Bucket | Right after the deletes | Once compactions were idle, two runs | After compacting the page's range |
|---|---|---|---|
| 1,000 keys | 4.8 | 2.6, 3.1 | |
| 1,000,000 keys | 2.4 | 1.5, 2.3 | |
| 1,000 left of 1,001,000, deleted in order | 96 | 36, 3.8 | 1.7 |
| The same, deleted at random | 84 | 14, 6.5 | 7.1 |

Pebble's own compactions cleared the tombstones in one of the two runs and not in the other. Two remedies in the state machine were
rejected on paper. A range deletion around every 512th deleted key does nothing for random order, where the gaps only open at the end.
A replicated command that covers a gap would make all 10 voters scan it inside `Apply`. Instead, a voter whose read steps over more than
30,000 records compacts that range locally. It needs no consensus and also covers the placement index, but the first page stays slow.
