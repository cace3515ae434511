# The simulation

## Problem

The fault campaign passed 20 seeds and 1,056 faults, and chosen sequences still stalled a move for good, lost the catalog and
returned stale reads. Its faults are random within the promise, and it waits for full redundancy before each loss, so it almost
never stands on a boundary. It also runs in real time with a grace period of 4 s, and a seed takes 6 to 12 minutes on 6 cores.

## Choices

| Question | Options | Choice |
|---|---|---|
| What runs | Models of the protocols; the production code on a deterministic scheduler; the production code under `testing/synctest` | The last. The known defects were in the code between the protocols, which a model leaves out. A deterministic scheduler needs a patched runtime. The price is that a seed does not fix the interleaving. |
| How a client reaches the network | A registry in the partition table's package; a value in the context; an option | `Options.DialContext`, which a proxy can use too. The commands get it from their context. |
| The monotonic clock | The first prototype counted from the year 2000, which drops the monotonic reading in production | An offset of 100 years, which is positive in both |
| Slow disks under Pebble | Make the runtime treat a mutex wait as idle; delay every call; delay only the log writer | The last, by a look at the stack. The first needs a build flag for every `go test`. With the second, Pebble's log rotation holds its commit mutex across a sync, and virtual time stops. |
| A limited link | A token bucket; a packet-level TCP; a FIFO queue in which each connection has at most one waiting packet | The last. It gives fair shares, back-pressure and the standing queue that hurts reads, for one timer per millisecond of link time. |
| Which losses are legal | A fixed list; excusing files afterwards; planning each loss against a count | Planning. A loss is extended server by server until a segment has exactly rank k, so no violation needs an excuse. Each successor placement counts as if the move had ended, because its commit may be in transit. |
| A seed's process | All in one; one each | One each. A panic then ends one seed, and a killed server's goroutines do not accumulate. |

## Cost

On one core of a loaded machine, with `GOMAXPROCS=1`:

| | Before | After | Change |
|---|---|---|---|
| Start of a cluster | 5 groups: 2,257 handshakes, 3.0 s. 20 groups: 14,501, 21 s | 10 groups: 400 handshakes, 1.1 s | The voters start first. A server that starts before the catalog asks random servers for the map. |
| An idle virtual minute | 0.9 s with 5 groups, 2.5 s with 10, 3.7 s with 20 | | None. It is the coordinators' polls, spread over TLS, CBOR and the scheduler. |
| A seed of 40 groups that loses a group | Over 6.2 GB, stopped after 7 CPU-minutes | 2.3 to 3.1 GB | 10 objects and few overwrites in place of 68 and many. Every placement with data costs thousands of connections. |

A grace period of 15 minutes is 37 s of CPU on 10 groups, so most such seeds shorten it and the retention. Every other timeout stays.

Handshakes were 51% of a seed with a rebuild. A build overlay that replaced the key exchange and the signatures of `crypto/tls` with
constants was used for part of the search during development. It is not in the repository, because a result should come from the
code that ships. It was in use when the slow voter below was found, and for the 2.3 to 3.1 GB above, but for no other figure.

## Mistakes

- **The testbed's first test froze.** After a disk error the catalog's host held a mutex across a timer. Without a diagnosis that
  looks like any hang, so a watchdog outside the bubble now prints the waiter. It then showed the same for the share store.
- **A pooled channel.** A fetch kept its channel and timer in a package-level pool, and a channel of one bubble is fatal in another.
- **The first honesty check hid everything else.** `status` ignored the catalog, so every seed failed in its first second. `-ignore`
  exists for that.
- **One margin masked the other.** Once `survivable_losses` was at most 4, for the catalog, a wrong margin of the files passed. The
  two are now checked separately.
- **The phases of a move were missed** in half of the first seeds, because the generator read a server's cached map, which is up to a
  second old, and a small move takes less. It now asks the leader. The counts at the end of a search showed this.
- **A fix moved a boundary.** The catalog now replaces dead voters after 2 s and delays writes meanwhile, so a write on exactly a quorum
  needs a silent loss less than a second earlier. The delay before that write is now drawn from 1 ms upward.
- **A test of closed-loop readers took 77 s in virtual time and 12 to 20 s in real time.** An election lasts as long in both, but
  without a CPU limit the readers fill it with far more lookups. It stays in real time.
- **The first account of Pebble's mutexes was incomplete.** It covered the log's syncs and missed its unsynced writes, for which a log
  switch also waits under the commit mutex. Two of the first 1,000 seeds of the large search stopped virtual time that way. A slow
  disk now holds those writes back until the next sync, and a unit test has the case.
- **Two checks were wrong.** One asked the voters to survive a group plus 2 with servers in three zones, where no file does. The other
  counted a server as down while it was still stopping cleanly, and so blamed `status` for counting it.
- **A later feature hid a mutation.** A share that has moved away now stays until the scrub has verified its successor, so a restore
  after two moves found the old shares. The episode now starts the scrub and waits for their deletion.

## What it found

The five defects that it was built for, first on the code before their fixes and then with each fix reverted. The generator changed
between the two columns, so their seeds are unrelated. With a reverted fix, the same seed passes on the unchanged code.

| Defect | Before the fix | With the fix reverted, searching from seed 1 |
|---|---|---|
| A move stalls at exactly rank k | 5e8d6d3, `-groups 10 -episodes rank-loss`: seed 2 | Seed 10 |
| A dead zone's voters are not replaced | 1079b6f: seeds 4, 7, 11 and others | Seed 7 |
| A cold start trusts a rolled-back group | 1079b6f: seeds 29, 41 and 54 lose a write in `cold-start` | Seed 20, in `pending-commit`, which also restarts most voters |
| The leader counts a rolled-back voter's acknowledgement | 1079b6f: seeds 5, 12, 20 and 34 lose a write in `pending-commit`, which either defect can cause | Seed 34 |
| A restore does not find moved shares | 5e8d6d3, `-groups 10 -episodes restore`: seed 3 | Seed 30 |

New defects, both in code that was written to fix the above:

- **One voter with a disk latency of 340 ms blocked every write.** It counted as unresponsive whenever a write arrived, which delays
  writes until it is replaced, but it caught up between entries and so was never replaced.
- **`status` claimed a margin of 5 for a catalog that had 4.** It counted the voters in the map, which follow a change of the membership
  with a later entry, and with slow disks seconds later. It now uses the leader's membership, and the smaller margin of a joint one.

## Seeds 1 to 2,000

| Commit | Result |
|---|---|
| 911ed63 | 1,998 passed. Seeds 1052 and 1220 stopped on a fault of the testbed, which e2040e9 fixed. |
| 671237f, 9cc7eef | All 2,000 passed on each. |
| d7ab7e8 with the generator of 2ce0eeb, the first run with liars, recoveries and claims | 1,972 passed, 19 failed, and 9 had not ended when the machines were released. A seed took 53 CPU-seconds on average. |
| 3b6945e | 1,999 passed. In seed 1571 a segment died and lost a share between the checker's listing and its count of shares. The checker now asks whether such a segment is dead, and the replayed seed passes. |

The 19 failures of d7ab7e8 had five causes:

| Seeds | Cause | Fix |
|---|---|---|
| 1017 and 10 others | A liar's replayed request got statements on other segments. Its collector applied them by position, erased a live share and kept the tombstone, so every later repair "succeeded" and stored nothing. | The client compares each statement's ID with the request. An honest server was exposed only to two lying voters. |
| 527 | A group's disks took 4.5 s per operation. They stayed up, because only 10 s counted as blocked, and a write needs up to 5 operations in a row. | 2 s per operation throughout 10 s counts as down. Measured with a whole slow group: 1.9 s gives writes of 3.8 to 9.5 s. A stall of 7 s still excludes no second server. |
| 1712 | A server on an old disk voted under a member ID that had been replaced, and `status` counted it: margin 4 for 3. | `status` compares the ID. |
| 16, 586, 901, 1540 | The episode gave a restore file to a former voter without removing its database, which the manual requires. | The episode follows the manual. |
| 1149, 1501 | A liar corrupted a local repair. A client reported the unverified share, its holder quarantined it, and the checker called that a deletion. | The checker accepts exactly that: after liars, an unverified share that is in the quarantine as reported. |

The 9 unfinished seeds were repeated after these fixes. Eight passed. In seed 212 a lying coordinator's replayed requests gave it index pages of
different ranges, and its scheduler panicked; the client now refuses a page that is out of order. Seed 527 then failed once more, because a new
check let the slow servers confirm that they accept shares.

## Replay

Three runs of one seed killed different servers, and a planted bug showed in 4 of 8, so a failure could not be studied twice.

| Option | Result |
|---|---|
| Seed the servers' `math/rand`, and record and replay the fault steps | Not built. About 25 files would need a generator passed in, and `select`, maps and the order of goroutines would still differ. A recorded step aims at a state that the next run does not reach. |
| A deterministic runtime, through `go test -overlay` | Chosen, against the first choice above. It is about 100 lines in one test file, and no product code. Two runs of each of seeds 1 to 8 logged the same lines at the same virtual times. |

The overlay gives the bubble its own run queue and random sequence, stops preemption, collects garbage only while the bubble is blocked, and
hashes all pointers alike. `testing/cryptotest` seeds `crypto/rand`. The edits name lines of Go 1.26, so a new release of Go may need new
ones; the build then fails and names the line. The short set keeps the ordinary runtime, because the overlay rebuilds every package.

Eight seeds were too few. Seed 1149 failed on one machine, replayed on a second and passed on a third. A count of the random draws at each
instant showed runs that differed by one draw, at 17.0 or 39.5 s: a ticker entered the timer heap again in one run, and was still there in the other.
The runtime removes a stopped timer early if it is the heap's last element. The overlay now turns that off. We did not find why the
layouts differed; the first guess, the times of the collector, was wrong, because runs with six thresholds agreed.

## Liars, recoveries and claims

A liar is a production server whose handlers, and those of its peers, are wrapped. That reaches every method, also one that is added later,
and one lie changes a random field of any header. The threat model is built into the coalition, so no violation needs an excuse. The
administrator's session gets true answers, because the census lists the segments through it.

Each seed below is the first failure of its episode alone, on 5 groups or, for `forged-plans`, 10.

| Defect | On dafce1d, before the fix | With the fix removed, as a mutation |
|---|---|---|
| A replaced catalog returns | `recovery-return` 1 and 3; `restore-return` 1, 2 and 3 | `cold-start-without-lineage`: 3 |
| One server forges the map | `liars` 3 | `map-of-one-server`: 8 |
| One voter has live shares deleted | `liars` 2, with that lie alone | `statement-of-one-voter`: 7 |
| Servers outside a placement get a wrong codeword verified | `forged-plans` 2 | `holders-outside-placement`: 2 |
| `status` overlooks wrong shares | `wrong-shares` 1 and 2 | `findings-lower-no-margin`: 3; `findings-in-memory`: 4 |
| A purge asks no server | `purge` 1, where it answered that nothing was left | `purge-asks-no-server`: 1; `purge-omits-replaced-disk`: 21 |

The campaign's mutations: `linearizable-lookup` fails seed 1, `restart-gate` 1, `share-fsync` 4 and `catalog-fsync` 4. The first had survived 26
seeds of 26, in which no client was cut off with a minority of the voters. Of the earlier ones, `dead-zone-voters` fails seed 3,
`cold-start-with-quorum` 6 and `acknowledgement-before-restart` 15.

On the fixed code the new episodes found three more defects:

- **The scrub's findings vanished for some seconds** when the leader and the coordinators stopped together, and `status` said margin 15 for 12. Fixed.
- **A group whose disks were all blocked counted as up for 20 s**, with margin 17 for 3, once slow servers were no longer excluded at the cost of rank. Fixed.
- **Two liars kept a coordinator's core busy for minutes.** The correction of a word decoded every set of rank k, on which any word is consistent.
  That search was bounded at 4,096 random subsets, which were still 45 to 68% of the CPU time in five of the seven slowest seeds. Those seeds
  were slow, not stalled: virtual time advanced. The correction only guides a retry, so it now tries 256.

What failed:

- **The cold-start mutation survived 24 seeds.** Any running server tells the old voters of the new lineage, so the rule matters only when none
  that knows of it starts. The episode now aims at that.
- **A commit that one server acknowledges alone** was found by none of 14 seeds, so it is no mutation. The liar must be a voter, and the client must try it first.
- **The first runs with liars blamed the liars' own disks** for dropped and unpurged shares.
- **`move-at-rank-k` survived 54 seeds.** The defect needs rank k with the first slot alive in every damaged group, and nothing else that raises
  the rank. A wholly lost group or a replaced server does, and most seeds had one. With an aimed branch of `rank-loss`, seed 7 finds it.
  `restore-after-moves` fails seed 6; it had only been stopped too early.
