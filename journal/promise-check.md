# The independent promise check

I am an independent checker, a model, and wrote none of the code under test before this check. My recorder and checker
share nothing with `test/faults` or `internal/bench`, and are not in the repository. No recorded reply broke a promise.
The check found two defects, both fixed: `wait-healthy` missed removed share files, and commits stalled after a partition healed.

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
[cli.md](../docs/cli.md) says; `admin check` finds those. A server whose `data/` is emptied while it runs needs a restart.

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
