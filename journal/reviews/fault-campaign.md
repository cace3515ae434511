# The fault campaign

## Problem

P1, P2 and P4 are claims about every failure, and each package's tests see only their own. The campaign had to run real
processes, yet also drop unsynced writes, fail an fsync and crash at an exact step, without a switch in the product.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where hooks live | Servers inside the test process; production switches; a second main package around `server.Start` | The last. A server inside the test process cannot be killed at an exact step, and the same harness now drives both binaries. |
| Clock jumps | libfaketime does not intercept Go's clock reads; time namespaces shift only the monotonic clock | A build overlay that adds an offset to `time.Now` |
| Identity of a value | Version IDs are unknown after a timeout, and a listing has no contents | Every write of a key has its own size, which determines its bytes |

## Mistakes in the harness

- **The first checker could not see a lost write.** With the share store's fsync removed, the campaign passed. Only the
  last second of writes was lost, reads of those keys were refused, which is legal, and the hot keys were then
  overwritten. A quarter of the puts now go to keys that are written once and read at the end.
- **Plain porcupine did not finish.** With 36 clients and unknown outcomes, one key of 1,391 operations was undecided after
  2 minutes. The history is now reduced first: two reads stand for all reads of a value, and unknown changes that nobody
  read become counters. A test compares this with the plain model on 40,000 random histories.
- **One false violation:** the S3 client sent a wrong ETag when its preceding HEAD had timed out.
- **Two waits asked for more than is promised.** A move was required while an earlier loss of a group plus 2 was still
  unrepaired, and full redundancy was required under a load that saturated the machine. The first now waits for the repair
  and the second suspends puts. A review by a second model found both replacements less strict than the originals: nothing
  required repair to converge under writes, and no move began during a repair. Now the segments that exist at the start
  of the wait must be repaired under the whole load, and `move-during-repair` exists. The review also noted that repair
  was never paced, so three seeds now pace it.
- **One move was impossible.** The 2 extra servers fell in the only other group of the lost group's zone, so no placement could
  satisfy the write rule. The campaign now restarts one of them after three grace periods, and then requires the move.
- **A server that had ended was not restarted.** After a failed fsync it exited as designed, but `faultnode` was still saving its disk and
  confirmed the next hooks. It no longer does. A second model reproduced this with a slow save and judged the campaign as strict as before.
  It also showed a race: a voter whose shutdown outlasted the fault by more than 3 s was not restarted. `faultnode` now restarts the server
  itself after an injected disk error, as systemd would, however long the shutdown takes.
- **Cost.** With 26% puts, 12 shared cores checked about 260 operations a second, too few for a million. Before the first
  full run, the share of puts was halved to 13%, and the load went from 12 clients pausing 10 ms to 36 pausing 60 ms. To fit
  the shared machine, the seeds with 10 groups became 8, and 20 groups became a flag.

## Bugs found

| Symptom | Cause | Regression test |
|---|---|---|
| After bit flips, a voter served a state without some keys; repair stalled on segments that no longer existed | Pebble reads a damaged manifest as a shorter one and replays newer logs on top. Such a voter could have declared live shares dead. | `TestTruncatedManifestMakesTheVoterRejoin` |
| Probably the same cause: 8 servers lost their share of a live segment | A sweep deleted on the word of one voter. It now needs two. | `TestOneVoterCannotDeclareALiveShareDead` |
| One share stayed missing for good after a pause | The repair scheduler, blocked on the catalog, missed a member's whole outage and did not survey again | `TestViewShowsAnOutageThatHasEnded` |
| Repair of bit rot on a whole group took over 6 minutes | Nearly every segment had its own set of targets and so its own global job, at 0.4 to 2 s each | `TestScatteredLossesShareOneJob` |
| A committed write could be reported as refused | The transport replaced a response by a permission error after the handler had run. Found while reading the code for the next row. | `TestResponseIsWithheldAfterRevocation` |
| One server with a wrong clock made requests fail as "permission denied" | Its verdict on the client's certificate was final, on open connections and in handshakes | `TestServerWithInvalidCertificateDoesNotBlameTheClient`, `TestRevokedClientIsRefused` |
| A voter with a damaged table could not start | The error had lost its type on the way, so the database was not set aside | `TestBitFlipInATableMakesTheVoterRejoin` |
| A full disk ended a voter with a fatal runtime error | Pebble unlocks a mutex twice when its log switch fails | `TestFailingLogRotationStopsTheMember` |
| A server did not restart right after a crash, on a saturated machine | The old process had released its PID file but not yet its socket | `TestOpenListenerWaitsForAnExitingProcess` |
| After bit flips, a voter panicked while it closed its database | Pebble's `Close` panics on a leaked table reference. We did not find what leaks it, and the log does not show the cause of the stop | `TestDamagedVoterRejoinsDespiteALeakedTableReference` |
| A zone plus 2 servers with wrong clocks made writes fail as "permission denied" | Their handshakes ended in a TLS alert about the client's certificate, and more than a group of such answers is final | `TestServerWithInvalidCertificateDoesNotBlameTheClient` |
| A group of small files took over 3 minutes to rebuild on 6 cores | The default CPU share shrank with the machine, and the fixed costs of a rebuild did not | `TestSmallClusterGetsOneCoreByDefault` |
| "Rebuilt shares are not stored" after a successful round | A segment that was deleted during the round counted as 15 missing shares | `TestSegmentDeletedDuringARoundIsNoLoss` |
| A reader got "not found" for a key that existed, after a partition longer than the retention. Found by the [seventh promise check](promise-check.md) | Its superseded version had expired, with the error code of a missing key. The first fix made that stop all of `get -r`, which the eighth check found | `TestExpiredVersionIsNotReportedAsAMissingKey`, `TestExpiredVersionDoesNotStopATreeTransfer` |
| A partition of 60% of the retention expired an open version. Found by the eighth check | A failed renewal waited a whole interval | `TestVersionSurvivesTwoFailedRenewals` |
| A repeated completion of a committed upload gave "no such upload" or 412. Found by the ninth and tenth checks | The error of a second lookup was discarded, in the library and in the gateway | `TestInterruptedRepetitionDoesNotReportAMissingUpload`, `TestConcurrentConditionalCompletion` |
| With a group plus 2 paused, a read timed out after 5 s at rank 53 of 54. Found by the tenth check | Probably that each hedge asked for the one missing share, from one paused server after another. The third hedge now asks all. In the eleventh check's reproduction the slowest read fell from 1.39 to 0.57 s | `TestFetchDoesNotWaitForEachPausedServer` |
| Seven elections in 17 s on an overloaded machine | A fixed election timeout; see [restart-gate.md](../decisions/restart-gate.md) | `TestElectionClockFollowsRecentGaps` |

Apart from the false violation and the mutation checks, no run had a wrong byte, a history that was not linearizable or an
unreadable acknowledged write. The bugs showed as a cluster that did not recover, a crash or an error of the wrong kind.

## Runs

Seeds 1 to 20 were fixed before the first run. Each seed had its own virtual machine unless stated.

| Commit | Cores per seed | Result |
|---|---|---|
| ed6ed6b | 4 | 10 seeds passed, 6 failed, and 4 had not ended when the run was replaced, two of them stuck in the repair of bit rot. The sweeps passed. Seed 3, then with 300 servers, never recovered from a paused zone: unpaced moves overloaded its 4 cores. |
| 758c3e6 | 4 | Replaced after 6 minutes; seeds 11 and 12 had failed. |
| 42f7832 | 4 | 16 seeds passed, seeds 19 and 20 failed, and 5 and 6 had not ended. Seed 22 with 300 servers passed on 8 cores. |
| 0269c93 | 8 | All 20 seeds passed: 1,038 faults and 1,555,585 checked operations. The sweeps and seed 22 with 300 servers passed too. |
| 2f4b9fa | 8 | With `move-during-repair`, the paced seeds and the stricter wait for redundancy (e18a166). All 20 seeds passed: 1,042 faults and 2,166,636 checked operations. The sweeps passed, and so did seeds 22 and 3 with 300 servers. |
| a844c11 | 8 | 18 seeds and the sweeps passed. Seeds 10 and 15 did not regain full redundancy in time; see [repair-pacing.md](../decisions/repair-pacing.md). |
| 3059d81 | 8 | Interrupted after 14 seeds had passed and none had failed. |
| f1bbe54 | 8 seeds at a time on 32 | Replaced after 16 minutes for the findings of a review. 7 seeds had passed, and 17 and 19 had failed on the socket. |
| 7ed505b | The same | 17 seeds, the sweeps and the mutation checks passed. Seed 13 failed on the handshake, 17 on the impossible move and 20 on the panic. Sharing one machine found what separate ones had not. |
| 0138aec | 6 | 19 seeds passed, and the sweeps on 32 cores. Seed 15 missed the 3 minutes for full redundancy; see [repair-pacing.md](../decisions/repair-pacing.md#small-machines). |
| 3aed3a2 | 6 seeds at a time on 24 | All 20 seeds and the mutation checks passed: 1,046 faults and 1,357,428 checked operations. The sweeps were interrupted. Seeds 10, 15 and 20 also passed on 6 cores each, with waits of at most 49 s. |
| b79b3ed | The same | Everything passed: 1,043 faults and 1,543,341 checked operations. |
| 4269c3f | The same | Everything passed: 1,042 faults and 1,543,130 checked operations. |
| c20ddd7, f7c0bfd, fadb471 | The same | Each was replaced within 20 minutes by the next fix. In the second, seed 19 had failed on the server that was not restarted. |
| ea2deb2 | The same for 12 seeds; 6 for the 8 that had not begun after 25 minutes | All 20 seeds and the mutation checks passed: 1,056 faults and 1,446,385 checked operations. |
| 95d9cc4 | 6 | 11 seeds passed. Seed 20 missed the 3 minutes for full redundancy. 8 runs are void, because their binaries were replaced under them. |
| ffdd90d | 6 | Interrupted after 10 seeds had passed. Seed 10 missed the 3 minutes. In its profile, sweeps' classifications took 18% and moving idle rebuilt shares to files 12%. Sweeps now yield, and those shares stay in memory. |
| 671237f | 6 | 14 seeds, the sweeps and the mutation checks passed, and 2 seeds had not ended. Seeds 5, 14 and 16 failed on an unconfirmed purge; see [versioning.md](../decisions/versioning.md#purge-during-a-repair). Seed 10 missed the 3 minutes. |
| 9cc7eef | 6 | 19 seeds passed. Seed 10 missed the 3 minutes a third time, which is open. In the run before, a group's jobs of 2,048 segments took 30 to 58 s each on the saturated machine. |
| d7ab7e8 | 6 | All 20 seeds, the sweeps and the mutation checks passed: 1,122 faults and 1,610,886 checked operations. A seed took 8 to 18 minutes, and seed 17 took 23. |
| 3b6945e | 6 | All 20 seeds, the sweeps and the mutation checks passed: 1,122 faults and 1,615,729 checked operations. A seed took 6 to 17 minutes. |
| 803e833 | 3 seeds at a time on 12 | Interrupted after 100 minutes. Seeds 1, 6, 11, 14, 16, 18 and 20 passed. Seeds 17 and 19, with 150 servers each, failed: for 3 minutes the test could not list or probe the segments within its 10 s. Their catalogs kept committing, and slow leaders handed over again and again. Overload is likely and not confirmed. |
| 06e4197 | 2 seeds at a time on 32 | Only seeds 17 and 19. Seed 17 passed. Seed 19 failed in its last purge, which 30 of 150 servers did not confirm. See [its cause](../bugs/erasure/failed-log-creation-blocks-purge.md). |
| 690b616 | 4 seeds at a time on 24 | 19 seeds and the sweeps passed. Seed 6 failed on a [slow scrub](../bugs/store/slow-scrub-of-damaged-store.md). Three mutations were caught, and [`restart-gate` was not](../bugs/tests/stale-quorum-fault-replaces-voters.md). |
| 25ca459 | One seed at a time, on a saturated machine | Only seeds 6 and 17, which passed, after the fixes of the [slow scrub](../bugs/store/slow-scrub-of-damaged-store.md) and the [listings](../bugs/catalog/listings-time-out-under-overload.md). Seed 19 had passed with most of those fixes. |

In the run of 0269c93, 5 to 20 s passed from deleting every key to 0 stored bytes.

## Totals of the second release

Seeds 1 to 20 of the release at dafce1d, each on a virtual machine with 6 cores. The totals are those of the seeds that passed.

| | Total |
|---|---|
| Seeds that passed | 19 of 20 |
| Faults | 1,072 |
| Checked operations | 1,654,412 |
| Of these, acknowledged puts and deletes | 189,729 |
| Refusals; unknown outcomes | 27,625; 6,482 |
| Wrong bytes, histories that are not linearizable, lost writes | 0 |

Seed 10 repaired too slowly there. It passes on 6 cores at aca94ab, in one run with 61,232 checked operations.
The sweeps pass, and all four mutations are caught.

In `TestLies`, after a group was rebuilt with six forged helpers, every read was refused.

## With extents, lanes and spares

The first run of `make faults` on fca1962 ran four seeds at a time, beside other work that saturated the machine. It was stopped after 40 minutes.

| Part | Result |
|---|---|
| The mutation checks, the lies and the short campaigns | Passed |
| Seeds 1, 10 and 13 | Passed |
| Seeds 6, 16, 18 and 19 | Failed on [a bug of the campaign](../bugs/tests/campaign-probes-wrong-lengths.md), and showed [one of the planner](../bugs/catalog/splits-cause-each-other.md). With both fixed, 6 and 19 passed at 432f12fd; 16 and 18 have not run since |
| Seed 11 | **Failed, and the cause is unknown.** After `lie:group+2`, 6 findings stayed for over 3 minutes. Two coordinators, each the author of a finding, logged no further pass, while the other three completed theirs without a finding. Ten repetitions of that fault passed on later code. A failed run now keeps every server's goroutines |
| The other seeds | Not finished |

No seed saw a wrong answer or a lost write. Seeds 1 to 100 of the simulation passed at 432f12fd, without its mutation checks.

Two starvations in the scrub's loop give seed 11's symptom in virtual time, and [are fixed](../bugs/repair/pass-delays-rechecks.md).

## The first runs on 050e245a

They ran beside other work, at a load average of 1,100 to 1,700 on 32 cores. For about 3 minutes the machine was out of memory, and the kernel killed three other processes.

| Part of `make faults` | Result |
|---|---|
| The mutation checks, the lies and the short campaigns | Passed |
| Seed 10 | **Failed on a bug,** which is fixed: [on slow disks no voter was replaced](../bugs/catalog/slow-disk-never-joins.md) |
| Seeds 11, 16 and 18 | Failed in a wait of 3 minutes that overlapped the lack of memory. In all three clusters the leases began to end within the same 20 s |
| Seed 19 | Failed in the wait for full redundancy, whose last visit of the segments timed out. Its catalog kept committing, and a repair of 56 bytes took up to 8 s. That fits [the listings under overload](../bugs/catalog/listings-time-out-under-overload.md), and is not confirmed |
| Seeds 1, 6 and 8 | Ended their faults, with 74,000 to 90,000 operations each, and their histories are linearizable. They were reading every key when the run was stopped after 56 minutes |
| The other seeds and the sweeps | Not finished |

`make audit` failed too. The mutant "a pad is never drawn beyond 1 MiB" survived. Five tests in real time failed on timeouts, probably in the same lack of memory.

## The features' histories

The campaign and the simulation had no concurrent writers in a versioned bucket, and no checked moves, tags, grants or tokens. [test/histories](../../test/histories/README.md) adds them in
virtual time, under power losses, slow disks, overload and renewals. It has its own package because new operations would change what the existing seeds do.
Its model follows that of an independent checker, with pairs of keys for moves. That checker also covers aliases, rewrites, and suspended and write-once buckets, which were left out. No checked history covers the mount.

## Seven seeds on 4d0618f1

`make faults SEED=10,11,16,18,19,6,2` ran all seven at once beside the simulation and other tests, at a load average of 1,500 to 1,900, for 30 minutes.

| Seeds | Result |
|---|---|
| 2, 6, 10, 11, 18 and 19 | Passed: 325 faults and 559,679 checked operations |
| 16 | **Failed** in `then-group+2:zone`. After zone 0 was lost, the leader's two attempts to replace its voters timed out, because the new members needed up to half a minute to join. A write without the zone was acknowledged meanwhile. The loss of a group plus 2 then left 5 of 10 voters, and the catalog did not answer for 3 minutes. Why the write did not wait for the replacement was not examined, and nothing was fixed |

The whole campaign has not passed on any commit of 0.5.0.
`make simulate` was stopped twice during its mutation checks, at 050e245a and 4d0618f1, before it reached seeds 1 to 100.
