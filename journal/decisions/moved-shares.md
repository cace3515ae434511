# When the source of a move erases its share

## Problem

A source erased its share once the new group called its own verified, unless a finding disputed that. Three holders of one group can plan a move's job
without the source and one honest holder, so that a wrong zone is verified. They can also request the commit, so that no honest coordinator ever looks.
`TestThreeLiarsLoseNoFileOverTwoMoves` does that for two zones. Before the change, the first read failed with "no subset of 25 shares is authentic".

The fault was the direction of the evidence: erasure needed the *absence* of a finding, and there were four ways to suppress one.

## Options

Share reads per moved segment are counted from the plans, at the default code. The move itself reads 75.

| Option | Reads | Verdict |
|---|---|---|
| Close each way to suppress a finding | 0 | The next way loses files again |
| Verify a move only at a tolerance of 6 or more | 0 | A move after a group's loss can never have it, and a target cannot know whether the source is really down |
| The source sends its successor a hash | 30 | One trunk would show a function of 14 indexes, against P3 |
| Each source scrubs the whole placement | 1,140 | Too slow, and it passes if the placement holds one wrong codeword that agrees with this source |
| All sources verify one shared check | 90 | Needs a coordinator, which can lie, a fallback, and a cache of evidence |
| Each source runs the codeword check with only its successor | 30 | Chosen. Two servers of one index get the same mask, so the check is a private test of equality |

The proof no longer counts liars: an index that is right on an honest server stays so, unless its successor lies.

## What it removed

- `IsDisputed`, with its three rules, and the scrub before the commit of a move.
- The rule that the 14 other members of the new group stand in for a missing successor. Liars can keep a successor empty, and fill it with a wrong share once its
  source is gone. The price is that a drain waits for a new server that is down.
- The protection of suspects in the ledger. A finding now belongs to the server whose check failed, has a quota of its own, and is fetched from every server.

`admin drain` used to say that the disks can be wiped as soon as the catalog had switched. That made the kept shares worthless, so it now waits for them.

## Wrong guesses

- A plan of one helper and one witness of the same index was invalid. The refusal counted as a mismatch, which would also have made every server of the
  previous release cause a false finding. In a comparison it is now only a failure.
- A source with a wrong share would have kept its finding for ever, since three liars can make all 75 other shares one wrong codeword. It now drops its share when
  an administrator has authenticated those 75. That check used to pass over slow servers, so it now says which shares it has read.

## Also fixed

| Fault | Fix | Test |
|---|---|---|
| A finding kept the bucket of its first report | It carries the descriptor, which hashes to the segment ID | `TestFalseBucketHidesNoFinding` |
| A share that became verified during its replacement was replaced | The store refuses under its lock | `TestVerifiedShareIsNeverReplaced` |
| One coordinator lowered k for all writes on 5 groups, by reporting its members as down or full: 14 became 10 on the small code | Before a degraded write, the client asks those servers. A poll by the leader would instead delay every failure detection. A silent server costs one wait of about 0.75 s per minute | `TestLyingCoordinatorCannotLowerDimension` |

## An independent check

A model that wrote none of this read the change and its proof, and wrote tests against it. It found no leak, and these faults.

| Fault | Outcome |
|---|---|
| A read took one former holder per index, so four wrong moves left a file intact but unreadable | It now tries the combinations (`TestThreeLiarsLoseNoFileOverFourMoves`) |
| `admin check` made a right source drop its share while the successor was unverified, which broke the proof | It clears a finding only if all 75 shares are verified |
| One missed inspection ended a drain with "its disks can be wiped" | The drain waits for a silent server, and names one that is down |
| A missing share cost a comparison 7 s of retries; a batch could exceed the drain's timeout | No retry; batches of 64 MiB |
| By reading: with 2^19 kept shares the collector's queue is full, so after a gap in the dead log that server blocks purges | See below |

## Retained shares beyond the queue

With twice as many retained shares as the queue holds, a purge was still blocked after 20 minutes of virtual time. The sweep waited for room and for the end
of the backlog, and a silent successor sustains a backlog by itself, at 2 s per batch.

Retained shares now take at most three quarters of the queue. One beyond that leaves it, which counts as a gap in the dead log, so full sweeps repeat until
the shares fit. A sweep's batch precedes the backlog. A purge waits only for the gaps before its start: a share that leaves the queue later was classified after that start.
In this state a purge takes up to two full sweeps.

## Partly wrong moves

Liars can run a separate job for each slot. After three moves in one zone, its right shares were split between the first two groups, and the third had only wrong
ones. With another zone wrong, a new client failed with "no subset of 25 shares is authentic". The options were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Choose each slot's holder by the local parity | Liars add the same error to every slot, and 2^14 choices pass |
| Solve for all choices from the global syndrome, over GF(2) | After a wrong rebuild the right shares have rank k, so only the local parities are left |
| A target verifies only if its reachable source took part | Lying sources would block the move |
| Store a generation with each share, which an equal successor inherits, and read the lowest | Appears complete, but changes the store's format and two messages |
| Try every order of a zone's former groups | Chosen. It changes only the client |

By reading, two histories have no right order: a return to a group that kept some shares, and a source that erases after a comparison with a later group
than its direct successor. Both need a further move in a zone whose earlier source still keeps shares. The read [now also solves](../bugs/client/read-after-wrong-moves.md) the second option's system.

The same test found that the client's timeout covered the whole search. A wrong choice costs about a second at the default code, which virtual time hides, so 30 s
allowed far fewer than 243. The timeout now applies to each choice.

## Cost of the checks in a rebuild

A group of 1.1 GB on 75 processes and tmpfs, with the first release, which has no check, and this version alternately. CPU-seconds of all servers: 117, 107 and 121
against 110, 133 and 85. The machine's load was 130 to 250 and other code has changed too, so this shows no cost beyond the noise, and does not isolate the check.
