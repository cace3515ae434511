# 9,000 clients: the leader, connections and the page cache

**Problem.** With 990 servers and 9,000 clients at 266 files/s, the leader handed over 8 times in 8 minutes, a read took 128 ms where four round trips are 80, and the clients' exit stalled
the cluster. The target is 2,660 operations/s and 20 million files on hard disks. The causes below were found by reading and by profiles on one shared machine. Its load average was 200 to 1,900,
so this entry has counts and virtual time, and no latencies of real processes.

## The leader

One Raft group suffices: 346 commits/s are 1% of its measured 30,000, and lookups need no leader.

| Cause | Change |
|---|---|
| A mutation waited 50 ms for all voters, and then for a census of all 990 servers. A busy leader finds its voters late, so it ran censuses without a pause, which made it busier. A voter with a slow disk had the same effect | The wait is twice the commit's own time, the voters' answers still count during a census, a slow disk is not lateness, and censuses are limited to 10,000 requests/s |
| A census cancelled its surplus half, at three frames each, and had a goroutine per server | The calls run out |
| One second of slowness caused a handover, after which the successor needs a handshake with every server and writer | The slowness must last 10 ms per connection. A higher delay threshold would have kept leaders with slow disks, and the process's scheduling delay misses a saturated network stack |
| Lookups never learned the leader, so it answered 8 of 10. A new client hedged after 5 ms, and so dialed all 10 voters | Lookups ask followers, and hedge a dial after 150 ms |
| Each request listed the followers' progress two or three times: 10% of the leader's profile | A brief status |
| Handshakes queue in Go's scheduler ahead of Raft's messages | They are computed on half of the cores. Not measured alone |

What remains per client is one handshake: from 8 of 10 new clients, which do not know the leader, and from each writer. Forwarding mutations through a follower would remove the latter, but the leader
would have to verify a client's signature on each, or believe one follower about the caller.

## Connections

A read needs 54 direct connections. A relay in each group would see 14 shares, above the secrecy threshold. A connection costs 2 ms of CPU time for both ends on the loaded machine, with a flat profile.
Resumption saves a fifth, and issuing the tickets costs a twentieth, so it stays, with a cache for 1,024 servers instead of 256.

| Round trips in virtual time, for a lab outside the zones | Before | After |
|---|---|---|
| Put of a new process | 9 to 11 | 5 |
| Get of a new process | 6 | 4 |
| Put; get, on a placement without connections | 5; 4 | 4; 3 |
| Put; get, with open connections | 3; 2 | 2; 2 |

The placement of the key gives the get's gain, and two round trips of the put's. The ticket beside the shares and the confirmation beside the commit give one each, and a bucket check without ReadIndex and the early dial of the leader the rest.

- Go's listeners send a TCP keep-alive every 15 s. For 3 million connections that is 400,000 packets/s with the answers. The period is now 200 s.
- A lab closes an idle connection with one RST, instead of up to four packets.
- A fetch from servers of which some were connected called the others late, and hedged by dialing 14 more: 42 connections instead of 27 in the test's case.

**Rejected: one placement for a directory or a lab.** A client would then need 75 connections in all, and the benchmark's clients would make almost no handshakes. But a shared directory would load an eighth
of the fleet, and files of 2 GB would fill it unevenly. Limited to small files, it would help only the scaled-down test. So a client that reads uniformly random files still connects to three quarters of all servers.
At 2.3 ms per connection on the test fleet's client machines, tunnel included, 9,000 first reads need 1,300 CPU-seconds there, or 16 s of their 80 cores. **That burst does not fit in 10 s on those machines.**

**Wrong guesses.** Early dials made two tests of shared links fail. One had relied on connections that the needless hedges opened, so a placement in frequent use is now dialed whole. In the other, all connections
were ready for the first burst, whose first answers met no queue, so the new window grew eightfold and queued 380 ms. Staggered handshakes had hidden that. A starting window now counts a sample by the bytes delivered before it.

## The page cache

A follower answers 2,060 lookups/s, of two random blocks each, so 96% of the blocks must be cached. Misses fill a cache of 3 GB in over an hour, and sequential reads in 15 s. A block cache of that size would double
in Go's heap. So a voter reads its tables in order every minute, which also keeps share traffic from evicting them.

`go run ./test/benchmark/catalog -large 4000000 -clients 1400 -rate 900 -idle-time 35s` has modelled disks. After the preload, the voters read 0 MB/s from them, and all their 64 to 119 seeks/s were syncs and writes.
Without the idle time, the first 10 s of a cold start failed 13% of the operations at 2,660/s with a timeout of 10 s, and the next 30 s none. Its later rounds were starved of cores: up to a fifth failed, and the leader changed once.
That run preceded the brief status and the later fallback. 20 million entries were not run.

## Not done

- A voter refuses by the wait for its queues, which see a slow disk or a long query, but not a lack of cores. A refusal costs about as much as a lookup.
- The map is fetched whole from two voters after each change: 17 KB at 990 servers.

## A new client falls back early

At first a new client, too, waited for two replies before it fell back to ReadIndex. With four groups drained and a round trip of 400 ms, 23 to 58 of 100 lookups then exceeded a
timeout of 2 s, against none before. Asking more voters for the version did not help, nor did waiting for the hedged ones. A client without connections to a quorum therefore falls back after 500 ms
again, and none of 300 lookups failed. That [multiplied the requests of a burst](catalog-overload.md), and has been replaced.

## The roofline of 2,660 operations per second

[The run at full size](time-breakdown.md) collapsed at that rate. These bounds are computed for its machines: 80 cores for the clients, and 240 for 600 servers.

| Resource | Need | Verdict |
|---|---|---|
| Connections, from a cold start | A client's first operations open about 55 each, so 146,000 per second. At 2.3 ms that is 336 cores | **Four times the clients' cores.** A real lab needs 0.13 CPU-seconds, and a server 240 handshakes per second |
| Connections, over a ramp of 300 s from a tenth of the rate | At most 16,000 per second, or 37 cores | Fits. `coset bench --ramp` |
| Connections, with `place_by_directory` and one directory per client | 65 to 85 per client in all, or 17 to 22 s of 80 cores | A backlog at the start, then fits |
| Voters' syncs | About 60 per second at any rate, because each covers all that wait | No limit on the rate. They add 25 to 45 ms to a lookup |
| Lookups that miss the cache | 2,060 per follower and second, so 96% must hit | Only with the preloaded tables above. 20 million files were not run on modelled disks |
| Leader | 346 commits per second, and a handshake per writer | 1% of its measured rate |

A profile of 150 new clients has no large avoidable item. Key exchange is 20%, the two signatures of the server 12%, the garbage collector 13% and system calls 13%.
`crypto/tls` cannot reuse a key share, or resume without a key exchange.

| Option | Verdict |
|---|---|
| A relay in each group, with end-to-end encryption | Rejected: the secrecy bound counts ciphers as broken |
| Datagrams with one signature for all servers | Rejected on paper: a handshake of our own, which still needs a key agreement per server and loses forward secrecy |
| Session keys from a voter | Rejected: one lying voter could then read every share |
| Delayed acknowledgements from the first packet, and the last flight of each side in one write with its first message | Built. A connection with one call took 10.7 and 11.1 packets, against 14.0 and 16.5, on loopback at a load average of 650. The least is 8. The CPU time through a tunnel was not measured |
| The timeout of a dial restarts when its first flight has left | Built, and not measured. A starved client otherwise discards handshakes that it has paid for |
| One placement per directory | Built as the setting `place_by_directory`, for all sizes. It stays off, for the reasons above |

### Latency with open connections

`go run ./test/benchmark/virtual -run TestSmallFiles -duration 3s`: 75 modelled disks, zones 20 ms apart, 20 labs, 266 operations/s. The second phase of one run each.

| Version | Read p50; p99 in ms | Write | Voters: busy; syncs/s |
|---|---|---|---|
| 790e806, whose audit records are not synced | 42; 42 | 114; 153 | 78%; 49 |
| With synced audit records | 82; 117 | 156; 200 | 97%; 56 |
| A first read fetches from the nearest voter's answer | 65; 101 | 156; 203 | 97%; 56 |

So the durable audit log still costs a first read 23 ms, and a write 42 ms. Here every voter also stores a share of every write, which is eight times Tinmoor's part.
A client now also dials the placement of the key at once if its nearest voter is slow, as on a hard disk.

The rest is the alternation of the spool and Raft's log on one disk: each sync waits for one of the other. With the spool's frames in Raft's write-ahead log, one sync would serve both,
and a lookup would wait about 20 ms instead of 40 (computed). That was not built. The records would end with the database, which a removal, a fence or a restore discards, and a stall of Pebble's writes would stop lookups.
