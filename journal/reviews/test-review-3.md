# Review of the tests changed after 050e245a

The reviewer wrote none of these changes. The method was to read each diff without whitespace, and to compare the sets of test functions and of
assertion lines before and after. No test function and no case of `TestGateway` was removed. A row names a run only where there was one.

## Strictness that was lost, and is restored

| Test | Loss | Replacement |
|---|---|---|
| `TestAccessControl/operate` | It permits two findings about the host. It still requires all 75 servers to answer the `operate` grant, no other finding, the matching exit code and the bundle. But it would accept a false "low disk space" or "slow disk or process", and may never see exit code 0 | `TestDoctorFindsNoProblemWithTheOperateGrant` requires 0 problems and exit code 0 with virtual disks and time. The test with processes stays |
| `TestGateway` | Its cases shared two clients with the smallest memory limit, so leaked buffers could block a later case. Each case now has its own | Each case requires that both clients have released all buffers. A leak in the gateway's own admission budget still accumulates only in `TestGatewayOnSockets` |

## As strict as before

| Change | Evidence |
|---|---|
| `TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies` | The same assertions, commits and leader deaths. It makes fewer lookups, but starts one at each acknowledgement. [Its author's mutation runs](../decisions/test-scheduling.md) were not repeated |
| `TestConcurrentConditionalCompletion` | The same two statuses and contents. The case that must succeed now has a timeout of 3 s in place of a minute |
| The mutant "a pad is never drawn beyond 1 MiB" | `TestLongestLanes` kills it with the same expected finding (1 run). `TestLargestJobs` keeps its assertions and its two other mutants |
| The simulation's shares by generation | Without renewals every count reduces to the former one. With them, liveness requires the decided generation. The checks of the scrub's claim and of deletions have exceptions for spares, which only the new episode `takeover` has |
| Two link tests with 100 seeds | The bounds are unchanged, and the first 10 seeds pass too: 1.26 against 1.29 for a bound of 1.3, and 1.47 against 1.49 for 1.5. So the larger set hides no failure |
| Tests of repair, the audit and the catalog in virtual time | The same assertions. Former subtests are loops. Dates in the past are now before 2000, when a bubble starts |
| New skips under `-short` | All are on new tests, which `make test-all` runs. The race detector does not. The clusters of `test/histories` run only in `make faults` |
| The Makefile's lists | For the tests and for the race detector, 18 packages in real time and 179 in virtual time are disjoint, and are all 197. `go vet` runs in `make lint` |
| The set-up `putWithoutServer` of the spares | Closing the writer establishes the state that the test assumed. No assertion changed |
| `TestLocksOutlastRestoresOfAnOlderBackup` | It keeps both restores, and `make test-all` runs it. It no longer runs under the race detector |
| `TestHealthyCluster` | All 15 cases remain. Their order is now fixed, and one failure ends the later cases |

One new test was loosened after it was added. The test of two standbys allows 30 s in place of 20 s, for a measured 18 s. That still rejects the former 33 s. With 20 s it passed 4 of 4 runs.

## Dependence on real time or on the host

The new tests of `replace-zone` and `rewrite` run in virtual time, and the latter has its own cache directory. The new cases of the mount and
their scripts assert no duration. They are skipped without `/dev/fuse`, also when `COSET_INTEROP_REQUIRED` is set. `TestMount` passed 3 of 3 runs on a loaded machine, and the scripts were only read. Like every cluster in real time,
theirs needs enough CPU time to keep its catalog.

## A refusal that became an unknown outcome

`TestAccessControl/grants` once got exit code 4 for a refused `rm`. After 150 ms without a reply, a mutation goes to a second voter too. The first refusal
cancelled that attempt, and a cancelled attempt may commit. So the answer was sound, but a slow catalog turned refusals into unknown outcomes. In virtual time, with replies
after 200 ms, that affected denials, invalid requests and provisional refusals.

A client now cancels only the attempts that are still dialing, and waits for the others, each for at most its timeout of 10 s. The refusal is definite if each
was refused too or reached a follower. A stored result waits for nothing, and neither does a server's own mutation. The cost: beside a frozen voter that has received
the request, a refusal becomes an unknown outcome after up to 10 s, and not at once. `TestRefusalIsDefiniteOnlyIfNoAttemptCanCommit` has nine cases.

### A second check of that change

A model that did not write f0276f65 read the client's call and the server's handler, and found no path on which a definite refusal can commit.

| Result of another attempt | The client's conclusion | Why it holds |
|---|---|---|
| Cancelled while dialing | Not sent | The dial's context is checked before the request is sent. A later attempt counts as in flight |
| A reply without a value | Not executed | After a proposal reaches Raft, a lost leadership, an expired lease, a missing delete mark and too few copies of a lock are all unknown outcomes. Only a proposal that is still queued is refused |
| A provisional refusal | Not executed | It is that attempt's final result, and nothing repeats the attempt. This is the only result that the change newly accepts |
| A stored result, an interruption or a timeout | Unknown outcome | This is conservative for a stored refusal |

A stale request gets a new request ID only if no attempt was ambiguous, so it cannot be executed twice. As before, a definite refusal trusts the voters that answer.

## The audit's narrower view of blinded values (4d0618f1)

The audit reported a [leak of the key](../decisions/secrecy-audit.md#a-false-leak-of-the-key), and the rule `isBlindedValue` now withholds one message from the adversary. A model that did not write the rule checked it. The rule is right.

- **The message is outside the claim.** The key's claim covers the views of servers with rank below k. The proof adds the blinded word `u = c + p`, and the pad only at the adversary's indexes.
  The message is `p[i]`, between two servers of an index outside them. With `u[i]` it is the share `c[i]`, so no pad could be safe against that view.
- **The order of arrival decided the former verdict.** The same pad with the same symbols was never shown if its last word arrived before the result. The rule gives both orders the same view.
- **It hides no share.** It applies only to messages of the kind `KindKeyPad` whose share terms are zero in every column, so their symbols are a function of draws alone. A pad with a share added stays visible.
  The rule does not affect what servers, links and trunks see, which is all that the claims cover.

| Run of `TestLateKeyPadIsNoBlindedValue`, once each | Result |
|---|---|
| The former rule | Fails: 1 dimension leaks to the 56 servers that fill zones, as in the failed audit |
| A rule that hides every key pad | Fails at its control |
| A new control, in which the adversary taps the pad's link | The key leaks, as it must |

**Not shown:** that the failed run had this cause, because it kept no transcript. This review did not repeat the 2,000 repairs of `TestCluster` with `-full`.

## The file size in the test of a large local rebuild (f604ff09)

`TestLargeLocalRebuildIsVerifiedOrReplacedAtOnce` is as strict as before. The small code has 14 - 2 = 12 data symbols, so its file is still 52 MB. The default code has 42, so its file is 182 MB, with the same share length.
The timeout and the assertions are unchanged, and a new one requires a share of 4 MiB, the size from which the product verifies at once. This review did not run it with `-full`.

## The repeated search

9996a8e2 samples `FetchedBytes` after a virtual second, because a read returns before its 3 spare shares are counted. By reading, it is stricter: the equality, seed and workload are unchanged, and a new client must fetch no share either.
