# The independent promise check

I am an independent checker, a model, and wrote none of the code under test before this check. My recorder and checker
share nothing with `test/faults` or `internal/bench`, and are not in the repository. This file has twelve checks, and
[promise-check-2.md](promise-check-2.md) the next. The twelfth found three [violations](#violations), which are fixed: two let a second catalog
serve old versions, and one left a share on a disk after a confirmed purge. The others list lesser defects under their findings.

The first check, which follows, found two, both fixed: `wait-healthy` missed removed share files, and commits stalled after a partition healed.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| An acknowledged write survives a group plus 2 servers, and restarts | Each run ends by killing a group plus 2 and reading every key | Held |
| A read returns the latest version or refuses, on both sides of a partition | Linearizability per key; every byte and the metadata compared | Held |
| A refused change has no effect; only "outcome unknown" may have one | Refused changes are left out of the history, unknown ones are optional | Held |
| Conditional writes are atomic; a write-once key has one winner | 25 clients race on the same keys | Held |
| An open reader keeps its version | Ranges read for up to 60 s, 4 retentions, after an overwrite or delete | Held |
| Refusals have the documented error, exit code or status; a refused `get` leaves no file | Any other reply is a violation; the output directory is listed | Held |
| No plaintext, metadata or file hash on a server | Every server file and log searched for a marker, and for each file's MD5 and SHA-256 as bytes, hexadecimal and base64 | No match |
| Shares are erased after the retention | Bytes that two writes added to 3 servers, searched for after a delete and an overwrite | Gone after 20 s (retention 15 s); on a stopped server, 4 s after its start |
| A quota holds under concurrency | 8 parallel writes of 4,096 bytes against 10,000 | Exactly 2 stored |
| A revocation is in force when `apply-config` returns | The command line, and a gateway with open connections | Exit code 5; status 403 |
| `wait-healthy` goes by what the servers hold now | Servers killed or wiped; share files removed, truncated or changed | **Failed** for damaged files, see [Findings](#findings) |

Not checked: statistical secrecy (P3, P5), which is the audit's job; loss of unsynced writes, because SIGKILL keeps the
page cache; files above 50 MB; more than 150 servers.

## Method

Each of the 5 zones has 2 library clients, 2 S3 clients on the zone's gateway, 1 command-line client and 1 pinned reader,
all with a timeout of 4 s. They put (plain, streamed, multipart, conditional), get, stat, list and delete files of 24 bytes
to 6 MiB. Each value is unique and determines its bytes. Meanwhile `coset dev` cycles through 11 faults:

- A group plus 2 catalog voters is killed for 6 s or 26 s, paused, wiped, or rolled back to a copy of `data/`.
- 5 voters are paused. All servers are killed, or stopped.
- Two zones are partitioned, or one zone plus 2 voters, or other zones every 1.2 s.

A wipe or rollback waits for `wait-healthy` under the full load. The checker searches for a linearization of each key.

To show that it can fail, each run's record is falsified in five ways, on 10 keys each: an older version, a lost write, a
refused write that is read, two winners of one condition, and an overwritten write-once key. All 50 were reported in each
of the three full runs below. So were a flipped bit, and plaintext and hashes given to the disk search.

## Runs

All were on one shared 32-core machine with a load average of 170 to 350 where it was sampled.

| Pass | Code | Servers | Faults | Operations | Refused | Unknown | Bytes searched | Violations |
|---|---|---|---|---|---|---|---|---|
| 1 | Before both fixes | 150 | 15 | 15,601 | 135 | 75 | 243 MB | 0 |
| 1 | The first fix; only partitions and pauses of the leader | 150 | 8 of each | 21,666 | 66 | 10 | 455 MB | 0 |
| 1 | Both fixes; the same faults | 150 | 6 of each | 20,087 | 32 | 2 | 512 MB | 0 |
| 1 | Both fixes | 75 | 18 | 39,013 | 96 | 25 | 546 MB | 0 |
| 2 | "Refuse the data directory of another server" | 150 | 19 | 48,241 | 110 | 26 | 622 MB | 0 |

One earlier run of 23,082 operations is not counted. It reported 3,727 violations through two mistakes of mine: the
library shows S3 metadata under its `x-amz-meta-` name, and a write-once refusal has exit code 5, not 1.

In the first pass I also ran 200 checks of the command line: files of 0 bytes to 50 MB, ranges, trees, bad arguments and
configurations, missing grants, `coset dev`, and a stopped cluster. Two differed from my expectation. A file written at
dimension 40 stayed readable at rank 49, which is right. And `dev start --groups 10` on an existing cluster of 5 groups
ignores the flag without a message.

## Findings

**`wait-healthy` exited with 0 while 5 share files were removed or truncated** under running servers, because a probe read only
the in-memory index. "Check that share files exist before answering an administrator's probe" compares file lengths, and
the command now returns after their repair. It still exits with 0 over changed bytes that no read or scrub has met, as
[cli.md](../../docs/cli.md) says; `admin check` finds those. A server whose `data/` is emptied while it runs needs a restart.

**Commits stalled after a partition healed**, if the partition had caused an election: once for 14 s, and for about 1 to 4 s in
8 of 8 heals of a run made to reproduce it. I first suspected the overloaded machine. But the returning voters answer all
delayed heartbeats at once, and Raft answers each such response of a follower that it is probing with up to 512 KiB of
entries. After "Send one probe for a burst of delayed heartbeat responses", 0 of 6 heals stalled. These are two runs, not
alternated, and the load average fell from about 260 to 170 between them.

**Two servers started on each other's `data/`.** Reads stayed right. Since "Refuse the data directory of another server" they do not start.

## Changes to tests after a failure

| Change | Judgement |
|---|---|
| "Wait for fewer acknowledgements between faults" | As strict. Each of 36 clients has one operation in flight, so 37 acknowledgements still include a new write. |
| "Add a power loss that drops every unsynced write" | Stricter. |
| "Suspend the campaign's puts when full redundancy is slow to return" | Weaker: repair no longer had to converge under writes. Restored. |
| A move waits for full redundancy ("Stop cleanly on a disk error during a log switch, ...") | Justified, since two lost groups exceed P1, but no move began during a repair. Restored. |
| "Do not report an executed request or a wrong server clock as a permission error" | Accepting that error while every clock is wrong is justified. It also removed repair pacing from all seeds. Restored on some. |
| "Prune the history check by the reads that a value still owes" | As strict, but it halved the legal histories that its self-test requires. Restored. |
| "Keep the campaign's history check fast with many concurrent clients" | Slightly weaker: it ignores the condition of an unknown write that nobody read. Now documented; my checker keeps the condition. |
| "Give the campaign more clients and a read-heavier mix", "Let a flag choose the campaign's cluster size" | Half the share of puts, and smaller clusters. Seed 3 failed with 300 servers and now has 75. **I saw no rerun of it with 300**; seed 22 passed at that size. |
| Retention from 3 s to 8 s in `TestWriteAvoidsLostGroupAndReadFollowsMove` | Acceptable. It covers fewer renewals, but now proves that a version superseded later was collected. |
| "Scale the fleet test's load with the cores" | The same on 10 or more cores. **Weaker on 2**, at a fifth of the load, and overload is not proven to be the cause of the failure. |
| "Give the audit enough files for four concurrent forwarded jobs", "Remove two sources of false audit failures" | As strict: more files, a stronger precondition, and only constant field names exempted. |

"Restored" refers to "Require repair to converge under load, move during a repair, and pace repair on some seeds", which I read too.

# Second check: one-way key pads and large files

I am another independent checker, a model, and wrote none of the code. I reviewed the changes from 524dd26 to 2ff454d, and
wrote a new recorder, checker and rank model, which are not in the repository. I found no wrong byte, lost write, crash or leak.

## One-way key pads

**The proof holds.** The last honest helper's word is uniform at every honest helper, and the adversary's symbols of it are
equivalent to its own pad symbols. This needs independent helpers and one order for all participants: `validatePlan`
requires the first, and the job ID binds the second. A lying participant only adds a known shift, and an aborted job shows a
part of the view. The dealing of data pads is unchanged, and no payload symbol is under a key pad, so P3 is untouched.

My model is a linearized Reed-Solomon code over GF(256), whose maximal recoverability it checks on every subset. Every
index that the helpers determine is a target. Each set of rank below k sees what its servers deal and receive, and every
blinded share. It must learn no combination beyond its own shares, which composes over any number of repairs. In a
replayed plan each honest helper runs twice, and gets each dealer's two words in a random order.

| Code | Dealing | Ordered helper lists | Cases | Learns more than its shares | Learns the key |
|---|---|---|---|---|---|
| 3 zones of 3, k = 3, 4, 5 | One-way | All 16,092 | 4,305,744 | 0 | 0 |
| 3 zones of 3, k = 4 | One-way, replayed | All 2,934 | 434,232 | 0 | 0 |
| 3 zones of 4, k = 7 | One-way | 500 random | 1,340,500 | 0 | 0 |
| The same | One-way, replayed | 200 random | 536,200 | 0 | 0 |
| The same | Control: only to itself and the targets | 20 random | 53,620 | 49,728 | 48,312 |
| The same | Control: to half of the earlier helpers | 20 random | 53,620 | 34,485 | 20,035 |
| The same | Control: the last helper omits the first | 20 random | 53,620 | 3,568 | 3,188 |

The last control shows that the dealing has no slack: one omitted message leaks the key.

**The audit exercises the new dealing.** In a copy of the code I zeroed each helper's word at all earlier helpers, at half
of them, at the first, or at the previous one, and also only the last helper's word at all earlier ones. Repairs stay correct
under these five changes. The short form of `TestSmallCodeWithEveryServerSet` reported a leak for each. Without a change, its
full form (58,020 sets) and `TestTrunksCanRevealDegradedKey` pass. I did not run the rest of the full audit.

## Promises and method

| Promise | Check |
|---|---|
| P1: an acknowledged write survives a group plus 2, and restarts | Each run ends by killing a group plus 2 voters. No read of any key may then be refused |
| P2, P4: the latest version or a refusal, also in a partition | Linearizability per key. The SHA-256 of every read or range, and its metadata, must be those of one write |
| A refused change has no effect; conditions are atomic | Refused changes are left out, unknown ones are optional, and conditions are part of the model |
| An open reader keeps its version | Reads 22 s after the lookup, with a retention of 15 s |
| Only documented errors; a failed `get` leaves no file | Any other reply is a violation; the output directory is listed |
| No plaintext or metadata on a server | Every server file is searched for a marker that each value and its metadata contain |
| No server crashes; repair converges under load | Running servers are counted and logs searched; `wait-healthy` returns |

P3 and P5 rest on the section above and on the audit. Not checked: the loss of unsynced writes, multipart uploads, quotas,
revocation, erasure, and more than 150 servers.

Each run has 150 servers on one 32-core machine, and 29 clients with a timeout of 4 s: 15 use the library, 5 S3, 5 hold
readers open, and 4 use the command line, 2 of them for files of 20 to 300 MB. Other files have 40 bytes to 8 MB. The
victims are a group plus 2 voters of two other zones. A partition cuts off two zones, and then each other zone for 1.5 s.

| Code | Faults | Storage | Operations | Refused | Unknown | Violations |
|---|---|---|---|---|---|---|
| 6f53633 | Killed for 30 s; partitions | tmpfs | 31,428 | 25 | 1 | 0 |
| 6f53633 | The same | disk | 23,956 | 24 | 0 | 0 |
| 6f53633 | Paused for 27 s; share files truncated under 2 running servers; partitions | tmpfs | 29,569 | 37 | 3 | 0 |
| 6f53633 | The same | disk | 25,192 | 27 | 0 | 0 |
| 6f53633 | Rolled back; wiped; all servers killed | tmpfs | 26,156 | 0 | 0 | 0 |
| 6f53633 | The same | disk | 21,547 | 0 | 0 | 0 |
| 6f53633 | Wiped; healthy after 20 s under the full load | tmpfs | 15,937 | 0 | 0 | 0 |
| 2ff454d | Wiped; healthy after 41 s under the full load | disk | 24,558 | 0 | 0 | 0 |

Placements moved in each of the first four runs. In the first six, the load was suspended when `wait-healthy` took more
than 3 to 12 s, so only the last two show convergence under load. The large files came to 20 GB written and 88 GB read. The
marker was in none of 27 GB of server files, and was found in the clients' input files.

Each record was also falsified in six ways, on 10 keys each: an older version, a lost write, wrong bytes, a refused write
that is read, a refused final read, and a condition that succeeds on an old version. All 480 were reported. On both
commits, 21 cases of the command line passed: sizes around the huge-page extents on tmpfs, ranges, trees, `rm -r` over 4
pages, a `get` below rank k, and servers that outlive their terminal.

## Minor findings

- **A voter that is replaced while paused drops its unsent read records.** In both pause runs the resumed voters logged
  "cannot add reads to the audit log ... is not a catalog voter" until they deleted their state, where `flushReads` discards
  the batch: 11 records in the tmpfs run. [catalog.md](../../docs/catalog.md#audit-log) names only a crash as a cause of such a loss.
- **"repair made no progress: rebuilt shares are not stored" can follow a successful batch** by 3 ms. The warning appeared 5
  times in 3 runs, and repair then completed. My unconfirmed explanation is that segments whose retention ends during a round
  count as new losses in its second probe.

## Changes to tests

| Change | Judgement |
|---|---|
| `TestKeyPadIsExchangedOnce` removed | Justified: its endpoint is gone. `TestMailboxAcceptsOneExactMessage` covers a repeated message to a summing inbox, though of another kind |
| `reduceDimension` in the job and rule tests | As strict: dependent helpers are now refused, which a new case checks |
| The audit's message count; the campaign's repair steps | As strict: they follow the new messages, and two steps are added |
| Budget and limiter tests | As strict. The share on a saturated machine is now half the setting, by design, and both cases are checked |
| Field, entropy, store, share service, scheduler, placement and command-line tests | Only stricter |
| "Make the issuer's tests independent of the certificate reload interval" | As strict: the same assertions, on a certificate that can no longer be reloaded |
| A stall timeout of 1 minute in `repairtest` | Acceptable. No test there asserts that timeout, but a stall of 8 to 60 s no longer fails a job |
| The benchmark's crash scenario | **Weaker**: it spares the voters, and kills any participant if it finds no processing node in 600 ms. It reports both counts, but its figures are not comparable with earlier ones |

# Third check: the final code

I am a third independent checker, a model, and wrote none of the code. I read the second check's recorder and checker, and ran
them unchanged on a844c11, with the same promises, cluster, clients and omissions. Only the second check's last run had included
deferred writes ("Write a long share to its file once per megabyte") and the new read batching. I found no violation.

| Faults | Storage | Operations | Refused | Unknown | Violations | Falsifications reported |
|---|---|---|---|---|---|---|
| Killed for 30 s; partitions | tmpfs | 31,947 | 25 | 0 | 0 | 60 of 60 |
| Paused for 27 s; share files truncated under 2 running servers; partitions | disk | 28,027 | 25 | 0 | 0 | 60 of 60 |
| Rolled back; wiped; all servers killed | tmpfs | 27,529 | 0 | 0 | 0 | 60 of 60 |
| Wiped; healthy after 20 s under the full load | tmpfs | 16,006 | 0 | 0 | 0 | 60 of 60 |

Each schedule ran once. Every refusal fell in a partition. In the first three runs the load was suspended when `wait-healthy` took more
than 4 to 12 s, so only the last shows convergence under load. The large files came to 10 GB written and 44 GB read. The marker was
in none of 13 GB of server files, and was found in the clients' input files. No server crashed. The 21 cases of the command line
passed on a844c11, and on 7f6e585, whose code differs only in a comment.

## Deferred writes

A server now answers a range that it holds only in memory, so a restart must not leave a share with a hole that counts as stored.
On 75 servers on disk, I stalled a streamed overwrite of 70 MB, killed and restarted servers, and sent the rest. After 24 MB of input,
the share file that I sampled had only 16,424 bytes. I then killed another group plus 2 and read the key.

| Restarted | After | Exit code of `put` | The read returned |
|---|---|---|---|
| 2 servers | 24 MB | 0 | The new bytes |
| A group plus 2 | 24 MB; 60 MB | 0 | The new bytes |
| All servers | 24 MB; 60 MB | 4, "nothing was stored" | The old bytes |

After each case and `wait-healthy`, `admin check` found 75 right shares. The five cases ran twice with the same results; the first
time, I called `admin check` without a key and did not sample the file. SIGKILL keeps the page cache, so none of this tests a power loss.

## Changes to tests

| Change | Judgement |
|---|---|
| "Build the library example without the module proxy" | The same example and assertions, still from another module. **Slightly weaker**: the test copies the checkout's requirements, so it no longer shows that the `replace` directive in [library.md](../../docs/library.md) is enough. It is: with a `go 1.26.0` line, only that requirement and `-mod=mod`, the example built in 1.5 s with `GOPROXY=off`. The old `go.mod` had no `go` line, and was still resolving modules after 100 s |
| "Let the crash scenario kill voters too" | Stricter than its parent: the candidates are the original ones again. **Still weaker than the original** in the second check's other point: after 600 ms without a processing node it kills any candidate. It reports both counts. I read this change and did not run the scenario |

# Fourth check: long shares in the log, holes and summaries

I am a fourth independent checker, a model, and wrote none of the code, except that three of my reproductions became tests. I reviewed
the changes from a844c11 to 4eb3426, and ran a new recorder and checker, which are not in the repository, on 4eb3426. The review
found three defects in f1bbe54, all fixed before the runs, and one inaccurate promise. The runs found no violation.

## Findings of the review

| Finding, reproduced on f1bbe54 | Status |
|---|---|
| **A bulk write with an empty body and an unknown length crashed the server.** Any client with a write grant could send it | Fixed in e595ab2; checked in the store and over the network |
| **A summary hid a copy of a deleted share.** After a failed compaction, or a failed fsync and erasure, the whole share stayed in the old log through a deletion and two restarts. a844c11 erased it | Fixed in e2f3d10; both reproductions pass |
| **a844c11 silently erased a record with a share over 256 KiB**, because the format version was unchanged | Fixed in e2f3d10: a844c11 refuses the directory, and the upgrade keeps the share |
| A probe misses the truncation of the active log once a later write has extended the file. a844c11 does too | **Not fixed.** [cli.md](../../docs/cli.md) now promises only to find files that are missing or too short |

A model test of the store passed on f1bbe54, on disk and tmpfs: 1,200 shares in shuffled and overlapping ranges from both origins,
with concurrent deletion, compaction and summaries, and 50 restarts. Three of five mutations of the store survived its own tests;
e2f3d10 adds a test for each.

## Promises and method

I checked the second check's promises in the same way, with stats, listings and multipart uploads in the history, and these:

| Promise | Check | Result |
|---|---|---|
| Deleted shares are erased | Half the keys are deleted. My own parser of [the format](../../docs/formats.md#share-store) must find 75 records per live segment, only zeros between them, and no other share file or summary entry; also after a restart | Held after 24 to 52 s, with a retention of 15 s and an upload window of 60 s |
| Their space is freed | All keys are deleted | 0 allocated bytes in the files of `data/shares` after 16 to 17 s |
| A server exits if `data/` is emptied | 25 running servers, voters among them | All exited within 2.8 s, and were rebuilt after a restart |
| Repair rebuilds the right bytes | `admin check` of the remaining keys | 75 right shares in all 300 segments |

Each run had 40 clients (library, S3 and command line) with a timeout of 5 s, and two runs shared one 32-core machine. Under the
first two runs' deletions, at most 54 summaries existed at a start. The last two therefore had more keys, longer delays between
operations and a sweep interval of 0.7 s, and up to 455 and 801 summaries. A kill, pause, wipe or rollback hits a group plus 2 voters.

| Servers | Storage | Faults | Operations | Refused | Unknown | Violations |
|---|---|---|---|---|---|---|
| 75 | disk | All killed; killed for 26 s; partitions; all stopped; 4 emptied | 9,551 | 34 | 0 | 0 |
| 75 | tmpfs | All stopped; rolled back; paused; wiped; all killed | 15,448 | 1 | 0 | 0 |
| 75 | disk | All stopped; all killed 7 times; rolled back; paused; 17 emptied | 6,464 | 0 | 0 | 0 |
| 150 | tmpfs | Partitions; all stopped; all killed 7 times; killed for 26 s; 4 emptied | 6,256 | 21 | 1 | 0 |

Each schedule ran once. Clients wrote 46 GB and read 49 GB. Beside small files, the acknowledged writes include 1,861 from 2 MB to the
share limit (87.36 MB of file), 101 within about 2 KB of it, and 123 from there to 120 MB; 267 had parts of 5 MiB and 279 of 8 MiB.
The plaintext marker was in none of 23 GB of server files, holes included, and was found in a control file. No server crashed, and
only emptied servers dropped a share as corrupt or missing. All 240 falsifications, of the second check's six kinds, were reported.
The parser reported deleted shares during their retention, and shares whose header alone was zeroed.

Not checked: loss of unsynced writes, secrecy (P3, P5), quotas, revocation and write-once buckets. I only read the daily survey, the
joining of batches and the limit on yielding. The load was suspended when `wait-healthy` took over 12 s, which was after every wipe,
rollback and emptying, so these runs do not show that such a rebuild converges under load.

## Minor findings

- **A restart compacts the logs that are mostly holes**, because `holeBytes` starts at 0. In the first run the files' total length
  fell from 8.0 to 0.5 GB within 4 s of a restart, and their allocated space from 740 to 468 MB, for 444 MB of shares.
- The second check's warning "rebuilt shares are not stored" appeared 20 times. Repair completed; I did not look for the cause.

## Changes to tests

| Change | Judgement |
|---|---|
| `InlineLength` of 128 KiB in `faultnode` | Keeps share files under power loss, and covers uncopied shares of 64 to 128 KiB. But **the campaign is weaker**: its files end at 24 MiB, so on the real disk no share is long enough for a file any more. Its power losses meet no hole and no share over 128 KiB in a log |
| `budget_test.go`: 30 s per measurement, not 60 | As strict: the same tolerances with less time to converge, and a case for lasting saturation. The reset of the 45 s limit has no test |
| `guide_test.go` | Stricter: it again shows that the `replace` directive is enough |
| `test/monitoring` truncates a log, not a share file | As strict: the same assertions on the file that now holds the share. The store's tests still truncate a share file |
| The store's tests | As strict or stricter. `largeLength` follows the limit, and the crash workload adds summaries, hence its third log. That workload writes each share in one range |
| The collector's and scheduler's fixtures; the benchmark's part size | As strict: no assertion or default changed |
| New tests of the scrub, the full survey, an emptied directory and a held address | Stricter |

# Fifth check: the handshake and the move without a receiver

I am a fifth independent checker, a model, and wrote none of the code. I reviewed the Go changes from 4eb3426 to 0138aec, and rebuilt
the fourth check's recorder and checker against 0138aec. I found no violation and no defect in the product.

## Runs

I ran the fourth check's first two fault schedules once each, concurrently on one 32-core machine. The workload was that of its last
two runs (more keys, longer delays, a sweep interval of 0.7 s), so these runs have fewer operations than the originals.

| Servers | Storage | Faults | Operations | Refused | Unknown | Violations |
|---|---|---|---|---|---|---|
| 75 | disk | All killed; killed for 26 s; partitions; all stopped; 4 emptied | 4,987 | 24 | 2 | 0 |
| 75 | tmpfs | All stopped; rolled back; paused; wiped; all killed | 5,325 | 0 | 0 | 0 |

All 161 remaining segments had 75 right shares. Deleted shares were erased after 23 and 43 s, and their files had 0 allocated bytes 16 s
after all keys were deleted. In 7.8 GB of server files, only the control files had the plaintext marker. All 120 falsifications were
reported. The fourth check's limits apply: the load was again suspended during the rebuilds after the emptying, rollback and wipe.

## Review

- **The move that seed 17 required was impossible at k = 54.** With g05 down, a successor placement must use g00. With 0, 1 and 2 servers
  of one group down, `GetSurvivingRank` returns 55, 54 and 53, and a move keeps a segment's k. Only degraded segments would satisfy the
  write rule. I forced the targets g00s02, g00s03 and g05 once: no placement had a successor after 12 s, the wait for the move ended
  within 6 s of one server's restart, and the test passed with 10,379 checked operations and no refusal.
- **The handshake accepts no peer that it refused before**, by my reading. The wrapper returns the result of the original
  `VerifyConnection`, the other TLS settings are cloned, and `authenticatePeer` still checks every peer, also of a resumed session.
- **Test gap:** the tests of `transport` and `identity` still pass if the `NotBefore` condition of `CheckSelf` is disabled.

## Changes to tests

| Change | Judgement |
|---|---|
| `injectMove` restarts one server if the zone has no other group with 14 live servers | **Weaker in that case only, and justified.** It still requires the move afterwards. It does not assert that no move starts before |
| `faultnode`: `InlineLength` of 64 KiB in even slots, the default in odd ones | Stricter: power losses meet both share files and long shares in logs, each on about half the servers |
| A 90 MB object at the start of campaigns on the real disk | Stricter: they have share files again, but only of one object, written before the first fault |
| `putValue` is extracted from `writeObject` | As strict |
| `budget_test.go` checks the reset in a later repair | Stricter |
| `failure_test.go` checks a new connection; `restart_test.go` leaks a table reference | Stricter: each fails if its fix is reverted. The second is skipped with `-short` |

# Sixth check: rebuilds under load

I am a sixth independent checker, a model, and wrote none of the code. I reviewed the Go changes from 17f343e to 3aed3a2, and ran the
fourth check's recorder and checker on 3aed3a2 with a new workload. No reply broke a promise. The review found two minor defects.

## Promises and method

I checked the second check's promises, erasure in the first run, and one more: with the default repair settings, the segments that exist
at a loss regain all their shares while clients keep reading and writing. The load was never suspended.

Each run first writes 4,021 files that never change (4,000 of up to 131 KB, 20 of 2 to 6 MB and one of 90 MB) and 2,000 small ones that do.
Then 40 clients (library, S3 and command line) read, overwrite and delete in a closed loop, with a timeout and a retention of 5 s. A fault
hits a group plus 2 voters. "Restart" kills all servers 8 s after the wiped ones have started. In the move, the wiped group stays down.
Each run ends by killing a group of another zone plus 2 voters, and reading every key.

A rebuild ends when my parser of the share logs has found 75 share indexes, or none, for every segment that existed at the loss. The 4,021
must have 75. The times are upper bounds, since they include polling and the erasure of deleted segments.

| Servers, storage, cores | Fault | Segments rebuilt; deleted meanwhile | Time, s | Operations/s | Operations in the run |
|---|---|---|---|---|---|
| 75, tmpfs, 8 | Wipe | 5,362; 1,000 | 47 | 173 | 69,417 |
| | Rollback | 362; 1,093 | 42 | 134 | |
| | Wipe and restart | 5,202; 1,013 | 83 | 119 | |
| 150, tmpfs, 8 | Move | 4,040; 600 | 67 | 92 | 20,301 |
| 75, disk, 8 | Wipe | 5,650; 547 | 128 | 49 | 37,900 |
| | Rollback | 303; 651 | 41 | 68 | |
| | Wipe and restart | 5,472; 558 | 69 | 74 | |
| 75, tmpfs, 6; three runs | Wipe and restart | 5,541 to 5,632; 568 to 663 | 86, 75, 63 | 65, 62, 75 | 57,260 in all |
| The same on d0edd62, before the CPU floor; alternated | Wipe and restart | 5,057 to 5,170; 1,019 to 1,141 | 167, 163, 142 | 87, 79, 89 | 82,228 in all |

The 8 cores were 86 to 99% busy, clients and parser included. A fault campaign used the machine's other cores and the same disk. After the
wipe on disk, `wait-healthy` needed 85 s more under load.

No operation was refused, and 4 had an unknown outcome. All 540 falsifications, of the second check's six kinds, were reported. No server
panicked. In 5.5 GB of server files from 3aed3a2, only the control files had the plaintext marker. In the first run, deleted shares were
erased within 7 s, and `admin check` found 75 right shares in all 84 sampled segments.

Not checked: partitions, pauses, loss of unsynced writes, secrecy (P3, P5), quotas, revocation, write-once buckets, read latency, and
rebuilds of mostly large files. I did not run seed 15.

## Review

- **The CPU floor changes the system, not the test.** `test/`, `internal/devcluster` and the Makefile are unchanged since 0138aec, and seed 15
  still uses the default budget. The rebuilds on 6 cores took 0.44 to 0.51 times as long, and the clients completed 16 to 25% fewer
  operations a second during them. That comparison includes 0a59d37, and the restart is a larger part of a shorter rebuild.
- **A hole at the end of a log can prevent its compaction after a restart**, since d0edd62. `holeBytes` counts the whole file's holes, but
  `size` ends at the last record. In my reproduction, 1.65 MB stayed allocated for one share of 16 KiB; the parent commit rewrites that log.
  Only space is affected. Not fixed in 3aed3a2.
- **"Rebuilt shares are not stored" still appears**: once in the first run and 4 times on disk. In the alternated runs it appeared 5 times on
  d0edd62 and never on 3aed3a2. A segment that is deleted between a round's second listing and its second probe still counts as a loss:
  `TestSegmentDeletedDuringARoundIsNoLoss` fails if the deletion is moved there. I did not prove that this caused the 5 warnings. Repair
  completed each time. Not fixed in 3aed3a2.
- I found no defect in the utilization reader or the store's refactorings.

No existing test changed, so none is weaker. Each of the four fixes has a new test that fails when I disable the fix.

# Seventh check: the second listing and the hole accounting

I am a seventh independent checker, a model, and wrote none of the code. I reviewed the Go changes from 3aed3a2 to b79b3ed, and ran a new
recorder and checker, which are not in the repository, on b79b3ed. None of 226,528 operations broke P1, P2 or P4. Two kinds of reply
contradict the library's documentation. Both fixes work, but each symptom has another cause too.

## Promises and method

| Promise | Check | Result |
|---|---|---|
| P1: an acknowledged write survives a group plus 2, and restarts | Each run ends by killing another group plus 2 voters and reading every key | Held for 17,800 keys |
| P2, P4: the latest version or a refusal | Linearizability per key; the SHA-256 of every read or range | Held |
| A refused change has no effect; conditions are atomic | Refused changes are left out, unknown ones are optional, and conditions are in the model | Held |
| An open reader keeps its version | Reads 12 s after the lookup | 340 right, 1 refused, **2 `ErrNotFound`** |
| Only documented errors | Any other reply is reported | **205 `ErrNotFound` from `IfMatch`** |
| Repair converges under load | My parser of the share logs must find 75 indexes for each version that stays current; `admin check` of 400 samples | Held |
| Deleted shares are erased | The same parser, before the final reads | No record of 57,457 superseded versions |
| No plaintext or metadata on a server | 3.1 GB of server files are searched for a marker | Only in the control files |

Each run first writes 2,000 files that never change, interleaved with 2,000 that do, of 40 bytes to 6 MB. Then 30 clients (25 library, 5
command line) read, overwrite and delete in a closed loop, with about half the operations on 30 keys, and a timeout and a retention of 5 s.
The load was never suspended. The runs used tmpfs and 8 cores, shared at times with my unit tests; a fault campaign used the other 24.

A fault hits a group plus 2 voters, except that a partition cuts off two zones. Kills, pauses and partitions last 12 s. "Restart" is a
wipe, and 8 s later a kill and start of all servers. In a move, the wiped group stays down.

| Servers | Faults | Operations | Refused | Unknown | "Rebuilt shares are not stored" |
|---|---|---|---|---|---|
| 75 | Kill, pause, wipe, partition, restart | 73,512 | 50 | 3 | 0 |
| 150 | Wipe, restart, move | 48,284 | 0 | 0 | 2 |
| 75 | Kill, pause, wipe, partition, restart | 58,836 | 50 | 0 | 0 |
| 150 | Kill, pause, restart, move | 45,896 | 0 | 0 | 2 |

Every refusal fell in a partition. Each rebuild or move ended within 55 s, and no server panicked. In the first run the parser reported
more missing shares than repair rebuilt; the last two repeat a read that overlaps a compaction, and showed no such excess. All 280
falsifications were reported: the second check's six kinds and a read of a deleted value, on 10 keys each per run.

Not checked: secrecy (P3, P5), loss of unsynced writes, clusters on disk, S3, multipart uploads, listings, files above 6 MB, rollbacks,
quotas, revocation, write-once buckets and latency.

## Findings

None is fixed in b79b3ed, and none lost a current version or returned a wrong byte.

- **An open reader loses a superseded version in a partition longer than the retention**, because it cannot renew it. The read returns
  `ErrNotFound`, also if the key exists. I reproduced it 3 of 3 times; without the partition the read succeeded. P4 allows a refusal, but
  [library.md](../../docs/library.md) and the comment of `Object` state no exception.
- **`Put` with `IfMatch` on a missing key returns `ErrNotFound`.** The catalog intends that, but the comment of `Conditions` names only
  `ErrPrecondition`. My checker first reported these replies; it now requires that the key was absent, which held for all 205.
- **"Rebuilt shares are not stored" still appears.** All 4 followed a restart and a batch of 1 to 12 segments that took 18 to 23 s, more than
  `roundDuration`. If all segments of such a batch are deleted meanwhile, the round ends without progress. With `roundDuration` set to 0, a
  test of that case logged the warning 5 of 5 times. I did not prove that those 4 batches were deleted. Repair completed each time.
- **Zeros after a log's last record do not count for compaction after a restart.** With 100 small shares deleted after a kept one of
  307 KB, 2.17 MB stayed allocated through two restarts. Without a restart, or in the opposite order, the log is compacted. Also, the hole
  that replaces a torn tail still counts in `holeBytes`, which delayed a compaction until the next restart. 3aed3a2 compacts neither log.

## Review

- **The second listing drops no live segment**, by my reading. It is linearizable, an entry keeps its sequence while it is in the placement,
  and a listing that fails or covers less is ignored. Four tests fail if a round drops its remaining losses. **Test gap:** the scheduler's
  tests pass without the condition `err == nil && listedSequence == coveredSequence`.
- **The new hole formula is right for the sixth check's case.** A log's gain is at most its allocated bytes minus its live bytes, so the
  formula can miss a compaction, as above, but starts no needless one.

| Replaced test | With the fix reverted | Judgement |
|---|---|---|
| `TestCompactionCountsHolesAfterARestart` | The new case fails 3 of 3 times; the old case fails without any hole accounting | Stricter. The old test still passes |
| `TestSegmentDeletedDuringARoundIsNoLoss` | Fails 3 of 3 times | Stricter in the time of the deletion, and still requires exactly 2 shares. **Weaker in one point, and justified:** it now waits for that count |

The old scheduler test fails 20 of 20 times on b79b3ed, and 1 of 20 on 3aed3a2. It had a race: `recordBatch` lowers the degraded count
before `recordShares` raises `RebuiltShares`. With the old time of deletion and the new wait, it passes 20 of 20 times, and fails without
the second listing.

# Eighth check: expired versions, and S3 with multipart uploads

I am an eighth independent checker, a model, and wrote none of the code. I reviewed the Go changes from b79b3ed to 4269c3f, added S3 clients
to the seventh check's recorder and checker, and ran them on 4269c3f. None of 200,535 operations broke P1, P2 or P4. The fix works: the
seventh check's reproduction now gives `ErrUnavailable` 3 of 3 times. But it causes a regression in `get -r`, and its documentation
overstates how long a partition an open version survives.

## Promises and method

| Promise | Check | Result |
|---|---|---|
| P1: an acknowledged write survives a group plus 2, and restarts | Each run ends by killing another group plus 2 voters and reading every key | Held for 13,159 keys |
| P2, P4: the latest version or a refusal | Linearizability per key across the library, command line and S3; the SHA-256 of every read or range | Held |
| A refused change has no effect; conditions are atomic | As in the seventh check. A 503 counts as unknown only if its message says so | Held |
| An open reader keeps its version, or gets `ErrUnavailable` | Reads 12 s after the lookup | 375 right, 5 `ErrUnavailable`, no `ErrNotFound` |
| An S3 response has one version, and no short body ends cleanly | Downloads that stall for 12 s | 269 right, none wrong or cleanly truncated |
| A completion may be repeated | 3,642 uploads, each completed again concurrently, after 1 s and after 12 s | 10,838 gave the same version, 84 were refused or unknown, and 4 got a valid 412 |
| An aborted upload cannot complete | Completion after the abort | 354 of 354 `NoSuchUpload` |
| Only documented errors | Any other reply is reported | Held |
| Repair converges under load | The parser of the share logs must find 75 indexes for each version that stays current; `admin check` of 300 samples | Held, within 159 s |
| Deleted shares are erased | The same parser | No record of 46,317 superseded versions |
| No plaintext or metadata on a server | All server files are searched for a marker | Only in the control files |

The faults, the 5 s timeout and retention, the 8 cores and tmpfs are as in the seventh check, and so is the first run's load. The other
runs have 20 S3, 15 library and 5 command-line clients on shared keys. The S3 clients (minio-go without retries, 56,717 operations) use
one gateway per zone, and "restart" kills the gateways too. Each part and each completion goes to a random gateway, with CRC32 checksums.
Of the completed uploads, 703 had 2 or 3 parts (5 to 12 MiB), and the others one.

| Servers | S3 | Faults | Operations | Refused | Unknown |
|---|---|---|---|---|---|
| 75 | No | Kill, pause, wipe, partition, restart | 58,146 | 50 | 2 |
| 75 | Yes | Kill, pause, wipe, partition, restart | 99,609 | 314 | 141 |
| 150 | Yes | Partition, restart, move | 42,780 | 255 | 115 |

Refusals occurred only around partitions and restarts. No server or gateway panicked. One "repair made no progress" warning named a segment
that had already been superseded. All 270 falsifications were reported, on 10 keys per kind and run: the seventh check's seven kinds, and
with S3 also a wrong range, a repeated completion with another version, and a 412 caused by the upload's own commit.

The second run first gave 4,698 reports, from two mistakes of mine. I checked the same record again after correcting them:

- 4,694 library reads of S3 objects looked for the value's number under a metadata name without `x-amz-meta-`. I identified these values by
  version ID or digest instead. The third run used the corrected recorder.
- In 4 pairs of concurrent completions with `If-None-Match`, one got a 412 and the other succeeded, which my checker forbade. That is valid
  if the key is deleted between them. The model now requires that the 412 is linearized before the upload's commit, which held for all 4.

Not checked: secrecy (P3, P5), loss of unsynced writes, clusters on disk, share counts and erasure of parts (the parser follows only head
segments), an expiry during an S3 request, S3 copies, other S3 clients, listings, the 24-hour limit, files above 12 MiB under faults,
rollbacks, quotas, revocation, write-once buckets and latency.

## Findings

None is fixed in 4269c3f, and none lost a current version or returned a wrong byte.

- **Regression: one expired version stops all of `get -r`.** `concernsOneFile` lists `ErrNotFound` but not `ErrUnavailable`. I suspended a
  download of 12 files of 40 MiB for 12 s, and overwrote one of them. The client of b79b3ed delivered the other 11 and exited with 1, as
  [cli.md](../../docs/cli.md) describes for one failed file. That of 4269c3f delivered none and exited with 4. Each did so 3 of 3 times.
- **A partition shorter than the retention can expire an open version.** [library.md](../../docs/library.md) and the comment of `Object` say
  that it takes a whole retention. With a retention of 30 s and a timeout of 3 s, a tenth of the defaults, a partition of 18.1 s that began
  just before a renewal expired it 3 of 3 times; one of 8.1 s did not. The last renewal can be a third of the retention old, and
  `renewRetention` waits another third after a failure, so two failed renewals suffice.
- **Two descriptions of `ErrUnavailable` omit the new case.** Its comment says that too few servers answered, and the error table of
  library.md says to retry later, after the library has retried for `Timeout`. An expired `Object` failed within 3 to 173 ms, and needs to
  be opened again. `ReadPartMetadata` for an expired part of an aborted upload also gives `ErrUnavailable` with "read the key again".

## Review of the other callers

By my reading, `CompleteUpload` still recognizes a repetition, because an upload's metadata keeps `ErrNotFound`. The gateway now maps an
expired version to 503 instead of `NoSuchKey`. Catalog backups do not use the changed code. The tests of the library, the gateway and the
command line pass, and so does `TestRestoreAfterTheLossOfEveryVoter`.

# Ninth check: `ErrVersionExpired` and the retry of a renewal

I am a ninth independent checker, a model, and wrote none of the code. I reviewed the Go changes of c20ddd7, and ran the eighth check's
recorder, checker and reproductions on it. The eighth check's three findings are fixed, and none of 159,990 operations broke P1, P2 or P4.
**One repeated completion of an upload got a wrong error**, from a defect that is older than c20ddd7.

## Promises and method

The checks, faults, 40 clients, 5 s timeout and retention, 8 cores and tmpfs are as in the eighth check's runs with S3. My other tests shared
those cores. The library made 85,956 operations, S3 clients 64,365 and the command line 9,669.

| Servers | Faults | Operations | Refused | Unknown |
|---|---|---|---|---|
| 75 | Kill, pause, wipe, partition, restart | 107,860 | 319 | 125 |
| 150 | Partition, restart, move | 52,130 | 325 | 131 |

| Promise | Result |
|---|---|
| P1: an acknowledged write survives a group plus 2, and restarts | Held for 8,798 keys |
| P2, P4: the latest version or a refusal | Held |
| A refused change has no effect; conditions are atomic | Held |
| An open reader keeps its version, or gets `ErrUnavailable` | 336 right, 10 refused for too few shares, 1 expired in a partition |
| An S3 response has one version, and no short body ends cleanly | 328 stalled downloads right, none wrong or cleanly truncated |
| A completion may be repeated | 12,192 gave the same version, 143 were refused or unknown, 6 got a valid 412, and **1 got `NoSuchUpload`** |
| An aborted upload cannot complete | 454 of 454 `NoSuchUpload` |
| Only documented errors | Held, except for that repetition |
| Repair converges under load | Held, within 189 s; 200 of 200 samples had 75 shares |
| Deleted shares are erased | No record of 35,620 superseded versions |
| No plaintext or metadata on a server | The marker is only in the control files |

All 198 falsifications, of the eighth check's ten kinds, were reported. No server or gateway panicked. Each run logged one "repair made no
progress" warning around its restart, and repair completed. Refusals and unknown outcomes fell around partitions and restarts, except for 56
in a stall of about 40 s, over a minute after the second run's restart. In that phase the wall clock gained 95 s on the monotonic clock,
which suggests that the host was suspended. I did not prove the cause. The durations here are monotonic.

Not checked: secrecy (P3, P5), loss of unsynced writes, clusters on disk, share counts and erasure of parts, an expiry during an S3 request,
S3 copies, other S3 clients, listings, the 24-hour limit, the default retention, files above 12 MiB under faults, rollbacks, quotas,
revocation, write-once buckets and latency.

## Findings

Neither is fixed in c20ddd7, and neither lost data or returned a wrong byte.

- **A repeated `CompleteUpload` returns `ErrUploadNotFound` if the catalog becomes unreachable between its two lookups.** It discards the
  error of the second `getUpload`. An S3 client then gets 404 `NoSuchUpload` instead of 503 for an upload that is committed. With 16
  goroutines repeating a completion as a partition begins, 20 of 48 ended with that error in three trials, and 17 of 48 on 4269c3f.
- **Test gap:** the tests of the library, the gateway and `internal/client/transfer` pass without the case for an upload's expired metadata in
  `resolveServers`. The case works: a completion that I delayed past the retention returned the concurrent completion's version, or
  `ErrUploadNotFound` after an abort, 3 of 3 times each. That test fails without the case.

## The fixes

| Eighth check's finding | Result on c20ddd7 |
|---|---|
| An expired version stops `get -r` | 11 of 12 files and exit code 1, 3 of 3 times. The client of 4269c3f delivered none |
| A partition of 18 s ends a retention of 30 s | The version survived 3 of 3 times |
| The descriptions omit the expiry | `ErrVersionExpired` has a comment and a row in the error table |

The new limit of half the retention held. With renewals spread over their interval, 240 of 240 open versions survived partitions of just
under half a retention of 15 or 30 s. A partition of 24 s in 30 expired 14 of 40, each with `ErrVersionExpired`. Both new tests fail
with their fix reverted.

The changed assertion in `TestExpiredVersionIsNotReportedAsAMissingKey` is **as strict about behavior, and no longer checks the message**.
The test fails if the code is `NotFound`, if the cause is not wrapped, or if the read retries until its timeout. It passes with any text
in `ErrVersionExpired`. The old assertion required the advice "read the key again", which the message has lost.

# Tenth check: the lookup error of a repeated `CompleteUpload`

I am a tenth independent checker, a model, and wrote none of the code. I reviewed f7c0bfd, and ran the ninth check's recorder, checker and
reproduction on it. The ninth check's defect is fixed, and none of 94,123 operations broke P1, P2 or P4. **The gateway has a defect of the
same kind**, which I found by review and reproduced. **One read timed out although enough servers were running.**

## Promises and method

The checks, 40 clients, 5 s timeout and retention, 8 cores and tmpfs are as in the ninth check, but each fault ran once. My other tests
shared those cores during the first run. The library made 54,002 operations, S3 clients 34,546 and the command line 5,575.

| Servers | Faults | Operations | Refused | Unknown |
|---|---|---|---|---|
| 75 | Kill, pause, partition, restart after a wipe | 57,613 | 249 | 106 |
| 150 | Wipe, move | 36,510 | 0 | 0 |

| Promise | Result |
|---|---|
| P1: an acknowledged write survives a group plus 2, and restarts | Held for 8,478 keys |
| P2, P4: the latest version or a refusal | Held |
| A refused change has no effect; conditions are atomic | Held |
| An open reader keeps its version, or gets `ErrUnavailable` | 215 right, 5 refused |
| An S3 response has one version, and no short body ends cleanly | 201 stalled downloads right, 5 refused, none wrong or cleanly truncated |
| A completion may be repeated | 6,645 gave the same version, 40 were refused or unknown, 2 got a valid 412, none got `NoSuchUpload` |
| An aborted upload cannot complete | 231 of 231 `NoSuchUpload` |
| Only documented errors | Held |
| Repair converges under load | Held, within 128 s; 200 of 200 samples had 75 shares |
| Deleted shares are erased | No record of 19,778 superseded versions |
| No plaintext or metadata on a server | The marker is only in the control files |

The checker reported 198 of 200 falsifications of ten kinds. The other two changed a concurrent completion's result to 412. In both, a
delete of the key overlapped the completion, so the changed history is valid. No server or gateway panicked. Refusals and unknown outcomes
fell around the partition and the restart, except for the read below.

Not checked: secrecy (P3, P5), loss of unsynced writes, clusters on disk, share counts and erasure of parts, an expiry during an S3 request,
S3 copies, other S3 clients, listings, the 24-hour limit, the default retention and timeout, files above 12 MiB under faults, rollbacks,
quotas, revocation, write-once buckets, latency, and the ninth check's test gap, for which f7c0bfd adds no test.

## Findings

Neither is fixed in f7c0bfd, and neither lost data or returned a wrong byte.

- **A conditional `CompleteMultipartUpload` gets 412 from its own upload's version if `ListParts` fails.** When a concurrent completion
  commits before the gateway's `Stat`, `hasUploadEnded` calls `ListParts`, and treats a timeout as an unfinished upload. The client gets 412
  instead of 503 for an upload that is committed. A test that delays both requests got 412 in 3 of 3 runs, and 200 in 3 of 3 without the
  delay of `ListParts`. A scratch copy that returns the error of `ListParts` gave 503 in 3 of 3. The recorded load did not show the defect.
- **One S3 download was reset while a group plus 2 servers were paused.** After 5 s the gateway had 53 of the 54 required shares, with 58
  servers running. Three concurrent downloads of that version were right. P2 allows the refusal. I did not reproduce it or prove its cause.
  My hypothesis is that `appendPreference` orders suspects by share index, and a hedge requests only the missing number of shares. A fetch
  then tries the paused servers one by one, for up to 1 s each, before a running server that was recently late. Without load, 30 reads of
  8.8 MB during that fault took at most 0.2 s. After a brief pause of 6 other servers, 3 of 30 clients, with up to three reads each, had a
  read of 1.1 to 1.6 s, and none failed.

## The fix

| Test | With f7c0bfd | With the code of c20ddd7 |
|---|---|---|
| 48 repeated completions as a partition begins | 48 `ErrUnavailable` | 19 `ErrUploadNotFound`, 29 `ErrUnavailable` |
| `TestInterruptedRepetitionDoesNotReportAMissingUpload` | Passed 4 of 4 | Failed 4 of 4 |
| The assertion on the advice "read the key again" | Passed 1 of 1 | Failed 1 of 1 |

# Eleventh check: the third hedge and the conditional completion

I am an eleventh independent checker, a model, and wrote none of the code. I reviewed f04b460 and fadb471, and ran the tenth check's recorder,
checker and reproduction on fadb471. Both fixes work in the tests below, and none of 25,539 operations broke P1, P2 or P4. **This check is
weaker than the tenth: my cores were overloaded, and I ended both runs before their final phase.**

## Promises and method

Each run had 40 clients, a 5 s timeout and retention, and tmpfs. Both runs, my compilations and, at times, another job shared 8 cores.
The library made 16,540 operations (8,000 of them before the load), S3 clients 7,696 and the command line 1,303.

| Servers | Faults | Operations | Refused | Unknown |
|---|---|---|---|---|
| 75 | Pause, partition, kill with a wipe and restart | 18,640 | 415 | 287 |
| 150 | Restart of all servers after a wipe | 6,899 | 916 | 356 |

| Promise | Result |
|---|---|
| P1: an acknowledged write survives a group plus 2, and restarts | 75 servers: 2,000 of 2,000 immutable keys were right after the faults, with another group plus 2 killed |
| P2, P4: the latest version or a refusal | Held |
| A refused change has no effect; conditions are atomic; only documented errors | Held |
| An open reader keeps its version, or gets `ErrUnavailable` | 177 right, 4 refused |
| An S3 response has one version, and no short body ends cleanly | 160 stalled downloads right, 104 refused, none wrong |
| A completion may be repeated | 1,024 gave the same version, 74 were refused or unknown |
| An aborted upload cannot complete | 49 of 49 `NoSuchUpload` |

With each key's last successful read labelled as final, the checker reported 90 of 91 falsifications of ten kinds. The other one hid a write
with an unknown outcome, which is a valid history. No server or gateway panicked.

Not checked: a move, final reads of mutable keys, 75 shares per version after the wipes, erasure, plaintext on servers, the traffic that the
third hedge adds, and the tenth check's omissions other than the latency below.

## The fixes

| Test | With fadb471 | With the fetch of f7c0bfd |
|---|---|---|
| The tenth check's reproduction, 30 clients | At most 0.4 s printed | Not repeated |
| The same with each client's slowest read, two alternating runs of 30 clients | At most 0.57 s | 8 of 60 took 1.00 to 1.39 s |
| Hedges of `planRequests` in 20,000 random cases with a group plus 2 paused | At most 3 | Up to 17 |
| `TestFetchDoesNotWaitForEachPausedServer` | Passed | Failed |
| `TestConcurrentConditionalCompletion` | Passed 3 of 3 | Not run |

The tenth check's reproduction never prints the duration of the first read, so I added the second row.

## Findings

The review and the records showed no defect. **Under the overload, both catalogs refused most requests with all servers running.** With 75
servers, listings failed for about 95 s with "cannot reach a quorum", and the leader changed repeatedly. Listings succeeded within 17 s after I
stopped the other cluster. With 150 servers, listings still failed about 2 minutes after the restart, when I stopped that cluster, so I did not
see it recover. The promises allow these refusals. I did not isolate the cause or compare with an earlier commit.

## Addition by the code's author

I ran the eleventh check's recorder and checker, unchanged, on fadb471 with 150 servers and the 8 cores otherwise idle. The rebuild after a
restart took 97 s and the move 111 s. None of 37,239 operations broke a promise, including the final reads of 4,185 keys. No share of 7,403
superseded versions remained, no server file had the plaintext marker, and all 100 falsifications were reported.

# Twelfth check: boundaries, recovery, versions and purge

This is a check by a model that did not write the code. Its recorder and checker are new, share nothing with `test/faults` or
`test/simulation`, and are not in the repository. Pass 1 found three [violations](#violations). Pass 2, after their fixes, found none.

## Promises

| Source | Promise | Sequences |
|---|---|---|
| P1 | An acknowledged write survives a group plus 2 servers, and restarts; also a write at k = 40 or 39 | 1 to 4, 8, 11, 12 |
| P2, P4 | A read returns the latest acknowledged version or refuses, also in a partition. A refused change has no effect. Conditions are atomic | All with load; 19, 20 |
| architecture.md | A segment is readable from exactly the sets of rank k, and repair restores it from there | 2 |
| consensus.md | One group with old disks loses no commit; an ambiguous cold start refuses | 5, 12 |
| consensus.md | `recover-catalog` loses nothing unless it asks for confirmation | 6, 7, 19, 20 |
| catalog.md | A restore finds moved shares, lists the keys that it cannot serve, and deletes no needed share | 10 |
| catalog.md, library.md | A quota holds under concurrency; an open reader keeps its version | 15 |
| operations.md | A move, a drain and a replacement tolerate further losses; a drained group can be wiped; a revocation stays | 6, 9, 13, 14 |
| versioning.md | Kept versions are as durable as current ones. A purge exits with 0 only if no server holds a byte of the shares | All with load; 13, 17, 21 |
| s3.md | Gateways continue each other's uploads, have one winner of a condition, and never serve an old version | 16 |
| monitoring.md, cli.md | The margin is a lower bound; `doctor`, `can-stop` and `wait-healthy` go by what the servers hold | 1, 2, 13, 18 |

Not checked: secrecy (P3, P5), lying servers, the loss of unsynced writes (SIGKILL keeps the page cache), failed or full disks, slow
links, certificate renewal, the other recipes of labs.md, deployment under systemd, and more than 150 servers.

## Method

Each sequence has a new cluster from `coset dev start`, on one 32-core machine with a load average of 90 to 300. The load is 15
callers of 5 library clients, one per zone, with a timeout of 6 s. They get, read ranges, list, put, put with a condition, delete and
undelete on 8 shared keys, 3 of them versioned, and put new keys. Files have 0 bytes to 2.7 MB, and a value's ID determines its bytes.

Porcupine checks each key's history against a register with conditions. Refused changes are left out, unknown ones are optional, and
any undocumented error is a violation. After a loss, every key and kept version must be readable. Each record is also falsified in three
ways: an old version, a lost write, and a refused write that is read. `status` is compared with a rank that the checker computes from
the servers that it stopped or emptied. For a purge, 32 bytes of a share are sampled from a server's files and searched for afterwards.

## Sequences

The counts are the recorded library operations, with the refused and the unknown ones in parentheses. A dash means that the sequence has no library
load, and that its assertions held. Pass 1 ran on 911ed63, except 20 and 22 (e228f63) and 21 (also 7db7d8a). Pass 2 ran on 5ed0fd9 and
46926c2, which have the same product code. Repair's code changed once more, so 1, 2 and 21 ran again on 4f708c9: 16,283 operations
and 148 purges, with no violation.

| | Sequence; 5 groups unless stated | Pass 1 | Pass 2 |
|---|---|---|---|
| 1 | Right after an acknowledgement, the leader's group and 2 other voters are destroyed; twice | 5,854 (0, 0) | 5,841 (4, 0) |
| 2 | One server per group misses writes, repair is paused, and a group plus 2 are lost: rank 54 reads, rank 53 exits with 4, and one returning server ends that. After repair, the 18 losses that `status` claims | 6,659 (23, 0) | 9,764 (0, 0) |
| 3 | A zone is down, a write is acknowledged, then the leader's group plus 2 voters are destroyed | 2,929 (24, 1) | 3,809 (20, 0) |
| 4 | The same with 10 groups | 8,139 (0, 0) | 7,994 (2, 0) |
| 5 | 4 voters miss a delete. Cold start with a group from an old copy and without the 4 up-to-date voters, then with one of them | 2,105 (57, 1) | 3,556 (46, 0) |
| 6 | 5 voters are destroyed, and `recover-catalog`. A group plus 1 are destroyed during `replace-server` | 3,895 (54, 6) | 5,197 (30, 0) |
| 7 | 5 voters are paused, the others recover, and the 5 resume. Then 6 voters are destroyed | 3,469 (22, 8) | 4,654 (27, 3) |
| 8 | A group plus 2 are killed during a put of 310 MB, and paused during its get | 6,634 (1, 0) | 4,535 (0, 0) |
| 9 | 10 groups. 2 more servers are destroyed during a move, and its target group and the leader restart. Then a group plus 2 | 6,635 (0, 0) | 12,490 (0, 0) |
| 10 | 10 groups. Backup, a drain, a move, loss of all catalog state, the steps of catalog.md, then a group plus 2 | 5,774 (0, 0) | 10,397 (0, 0) |
| 11 | 5 disks are replaced during a streamed put, then a group plus 2. A write at k = 39, then a further group plus 2 | - | - |
| 12 | All servers are killed, and a group plus 2 voters never return | 2,403 (55, 2) | 3,112 (53, 1) |
| 13 | A group returns from a copy that predates a purge, a revocation and writes | 12,137 (0, 0) | 15,581 (0, 0) |
| 14 | 10 groups. A moved group returns from an old copy and receives a drain. The drained group and a group plus 2 are destroyed | 22,016 (0, 0) | 17,648 (0, 0) |
| 15 | A reader stalls for 40 s over an overwrite and 2 paused leaders. 9 writes race for a quota of 3. 2 shares are damaged beside a lost group plus 1 | - | - |
| 16 | Two gateways: a multipart upload across a lost group plus 2, 6 races of 8 conditional writes with a paused leader, 60 reads after writes | 7,076 (2, 0) | 6,648 (0, 0) |
| 17 | Undelete with a group plus 2 down; a purge with a server down, repeated when it returns | 10,438 (0, 0) | 13,860 (0, 0) |
| 18 | Leaders are paused for 0.7 to 24 s, cut off and killed, and 5 voters are paused. Separately, two zones are down | 10,527 (88, 8) | 13,232 (71, 6) |
| 19 | A partition has 5 voters on each side, and `recover-catalog` runs on both | **Violation 1** | Held |
| 20 | After a recovery, a second partition cuts off the new voters, and `recover-catalog` runs again | **Violation 2** | Held |
| 21 | Purges during the rebuild of a group | **Violation 3** | Held |
| 22 | The withdrawal script of labs.md as printed, in 3 kinds of bucket and with unusual keys. `undelete --as-of` and the expiry with a group plus 2 down | - | - |

No recorded history broke a promise, and no server exited by itself. In pass 1, 50 of 51 falsifications were reported; the other one needs a
final read, which the run with two zones down lacked. Pass 2 has that read and 138,318 operations, and 51 of 51 falsifications were reported.

## Violations

1. **Both sides of a partition recovered, without `--confirm`.** Each printed "nothing is lost". A put was acknowledged on one side and a
   delete on the other. A minute after the partition healed there were still two catalogs, the deleted key came and went, and `doctor` named
   no second catalog. After "Let only the side with most servers recover the catalog without confirmation", the smaller side exits with 2.
2. **Voters that a recovery had left out recovered again, without `--confirm`.** `status` named the 10 new voters as missing, but the command
   chose the 5 old ones and printed "nothing is lost". A listing then showed an overwritten version. After "Ask for confirmation before fenced
   voters recover the catalog", it exits with 2.
3. **A share reached a disk after its purge was confirmed by all 75 servers.** A repair job with that segment was running. For 2 of 24
   files, the sampled bytes were on the target's disk from 4.8 s after the confirmation until the search ended at 12.8 s. In another run, 5 of 30
   were there for 0.1 s. One earlier purge during a rebuild exited with 4 after 30 s although every server was up. After "Confirm no
   erasure while a repair job could store the share again", the search found nothing after 148 purges. This is a race, which 2 of 6 such rounds
   had shown before the fix, so the 10 clean rounds on the two later commits do not prove its absence.

## Minor findings

The last two are from pass 1.

- Without a quorum, `status --json` has `catalog_survivable_losses` 0, while the other two margins are `null`. The checker's bound is -1,
  so this assertion of sequence 18 failed in both passes.
- A refused read can undercount: it said "44 servers answered, with rank 44" while 53 holders were up.
- For about 5 s after the loss of a second zone, `status` says that the margin is unknown, and only then that files are unreadable.
