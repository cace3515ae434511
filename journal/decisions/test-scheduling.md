# Tests on a slow machine

**Problem.** Two CI runs in a row failed in tests that run in real time. In the second, the host was about half as fast as usual, and two tests of
`internal/catalog/service` reached their timeout of 60 s under the race detector. CI also took 30 minutes: 2 for the linters, 12 for `make test-all` and 16 for `make race`.

**Cause.** Starvation, and no hang. At a load average above 300 on 32 cores, all four parallel real-time tests of that package failed in the same way, with 136 CPU-seconds in 100 s between them.
In virtual time they pass at a load average of over 1,000. A cluster that gets too little CPU time misses its timeouts and repeats its handshakes, which needs more.

## The inventory

A search of each test's call graph listed those that reach a network, a cluster, a process or a timer outside a bubble.

| Tests | Limit in real time | Now |
|---|---|---|
| 5 of `internal/catalog/service`, 4 of `catalogclient`, 1 of the public package | 60 s, and Raft's timers | Virtual time |
| 38 of `internal/repair`, and 17 of `test/audit` with the default code | A job must start within 20 s, with up to 3,000 handshakes | Virtual time |
| 60 cases of `TestGateway`, and `TestConcurrentConditionalCompletion` | A copy that fails after 500 ms ends in a reset, and one session lasts 4 s | Virtual time, each on its own cluster |
| `TestGatewayOnSockets`, two more of the gateway, `TestMount`, the transport, the browser, the audit's clusters and small code, and clusters of processes | They need sockets, FUSE or processes, except for the audit's small code, which makes few handshakes | Real time, at a higher priority than all others |

With about one core under the race detector, the former `TestGateway` failed only in `write-once-move`, on that reset. `TestMount` lost its catalog's quorum with 0.8 cores, and still would.

**A test that lost its strength.** `TestLookupSeesEveryAcknowledgedCommitWhileTheLeaderDies` relied on the scheduler to make followers late. Its readers also cannot run in a closed loop in virtual time,
so each now starts a lookup at every acknowledgement, and slows down while nothing changes. The mutation `linearizable-lookup` compares the forms:

| Form | Runs that found the mutation |
|---|---|
| Real time | 1 of 3 |
| Virtual time, with 2 ms of jitter on all connections | 0 of 3 |
| Virtual time, with 0 to 9 ms on each voter's writes to the others | 8 of 8 |

The last passed 25 of 25 runs without the mutation.

**A test of the host.** `TestAccessControl/operate` required `coset doctor` to find nothing, and failed when the machine's disk had under 10% free. It now permits that finding and "slow disk or process", and no other.
`TestAccessControl/grants` once got exit code 4 for a refused `rm` at a load average of 1,400. A second attempt was in flight after the hedge of 150 ms, and [the client now waits for it](../reviews/test-review-3.md#a-refusal-that-became-an-unknown-outcome).

## The schedule

| Option | Result |
|---|---|
| Stages in sequence, with the race detector's bubbles at niceness 5 | 30 minutes. All other bubbles, builds and computations compete with the real-time tests as equals |
| Both stages at once, at those priorities | 19 minutes, and [a real-time cluster starved](../bugs/catalog/overload-costs-quorum.md) |
| Real-time tests alone, then the others | Not tried. Clusters of processes mostly wait, so the cores would idle |
| **Packages with real-time tests at normal priority, 4 at a time, and all others beside them at niceness 19** | Chosen. Of two loops on one core, the one at niceness 19 got 3% of their time |

The `Makefile` finds the real-time packages by the calls in their tests, so a new one needs no entry. Under the race detector they run after the clusters of processes.
Because more runs at once, a bubble's child process waits while less than a quarter of the memory is available. A package's timeout is 80 minutes in place of 30, since one of the lowest priority
can last as long as the whole run. No test's own bound changed.

## Where the CPU time goes

A profile of 12 tests of `test/library`, 70 CPU-seconds without the race detector, is flat:

| Part | Share |
|---|---|
| TLS handshakes | 18% |
| CBOR | 11% |
| The garbage collector | 8% |
| Growth of stacks | 6% |

Under the detector, the smallest cluster test costs 5 to 11 CPU-seconds and 1.1 GB. About half of a larger test's samples are in the detector's own functions, and 11% of its time is in the kernel.
Nothing there was cut. A cheaper key exchange would test other handshakes than production makes, code without instrumentation hides its races, and a larger heap would save about 4% for twice the memory.
The expected gain is therefore that of the schedule: no core idles while a stage's last package ends.
