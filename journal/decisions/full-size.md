# 990 servers, 20 million files and the loss of a zone

## Question

[The earlier runs](time-breakdown.md) reached 2,660 operations/s for one minute, on 600 servers and 18,000 files, without a fault. Four things have never run, and one machine can hold none of them.

1. Does that rate last for 10 minutes on 990 servers, with 20 million files in the catalog and 9,000 labs whose connections accumulate?
2. What do reads and puts do during the loss of a zone, its return, and then the loss of a group plus 2? Is any answer wrong?
3. How long does a new voter need for that catalog under load? The manual's 2 minutes are calculated from loopback.
4. How much memory do servers and voters need?

The smallest cluster for that has 66 machines of 8 cores, one per group, and 40 more for the labs' [handshakes](many-clients.md).

## Seeding the catalog

Clients would need 16 hours for 20 million files at 346 writes/s, and their shares would not fit on the machines.

| Option | Verdict |
|---|---|
| Records on the real placements, with repair paused | Rejected: the run must include repair |
| The same with repair running | Rejected: every coordinator would retry 1.5 million lost segments, and no move could end |
| Records and generated shares | Rejected: 1.5 billion shares, at 1.5 million per server, and they would have to be codewords |
| A restore from a generated backup | Rejected: it probes for every segment, and blocks the bucket |
| Records on a placement ID that the map lacks | Chosen. Repair, moves and the scrub visit only the map's placements. The product is unchanged |

Each initial voter generates the same sorted tables before its first start: the version, segment, index entry and audit record of each file. A test checks that they equal what commits write.

**The seeded files lack shares.** They can be looked up and listed, but not read. So the run loads the voters' disks, caches and joins with 20 million files, but not the share stores, the surveys or the rebuilds,
which see only the files that labs have written. The seeded files also have no parts, and their tables start fully compacted.
