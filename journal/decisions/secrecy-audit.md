# The secrecy audit

## Problem

The promise is about ranks, so the check must be too. It has to see what the production code does, not a model of it, and has to follow
one stripe through 2,000 repairs. One global job has about 2,900 random variables for a key stripe alone.

## Recovering the forms

| Option | Verdict |
|---|---|
| One run per variable, with unit vectors as entropy | Thousands of runs per job, and the health tests reject such a source |
| One regression of all messages on all draws | Estimated at 10^10 products per job |
| One regression per server, on its own draws, shares and received messages; then compose | Chosen. At most about 140 inputs, with real entropy and the health tests on |

A job already runs one linear map on every symbol offset, so a batch of 32 small files probes it 160 times. The audit learns only the
cut of a body into vectors from the plan. When key pads moved from requests into responses, it needed no change.

Pads are eliminated per attempt, which is sound because a symbol that depends on an earlier attempt's draw has no form and fails the
audit. Elimination first works within each dealer's variables, where nearly all of a view lies.

## What went wrong

- **The greedy search first missed a broken protocol.** At dealer threshold 6 it found 12 servers that learned nothing. Learned rank is
  flat until the last dealer is added, and the tie-break counted only other servers' draws, so it preferred receivers to dealers. It now
  counts the adversary's own draws, and the control requires the search to succeed.
- **600 whole servers in one process ran out of file descriptors at start-up** (limit 20,000), and over pipes did not finish in three
  minutes on a loaded machine. The trunk audit therefore runs the repair participants and stores without a catalog, over pipes.
- **Plain `net.Pipe` gave a dial timeout.** My reading is that both ends of a resumed TLS handshake write at once. It has not recurred with a buffer.
- **The scheduler's jobs were sometimes too narrow to identify** (157 inputs, 160 columns). The audit fails then instead of
  guessing. The cause was shares that the audit's own moves had left behind, which split the scheduler's batches. It recurred with
  forwarded aggregation, when one server was in four global jobs at once (479 inputs, 480 columns), so the audit now writes twice the files.

## Other bytes

Comparing two runs byte for byte fails on nonces, clocks and Raft. A list of fields to ignore would hide exactly the field that leaks.
The audit instead intersects: a 4-byte window that depends on the file is in every run on one file and in none on the other. Noise
among 30,000 to 47,000 tokens died out after 5 to 7 runs per file, while the control's hash left 73 to 103 tokens after 12. That cannot
see a salted hash, hence the separate check of where each opaque value comes from.

## Does it find real defects?

Besides the permanent controls, five edits to the production source were compiled in once with `go test -overlay`. Each failed the audit:

| Edit | Failure |
|---|---|
| The key pad sums only 3 helpers | 1 key dimension leaks to a set of rank k-1 |
| Dealers may share a group with helpers or each other | 1 dimension leaks to a server and a trunk |
| The extractor has ones instead of the Cauchy block | 1 dimension leaks to 2 servers |
| A helper sends a salted hash of its share in a header | An unexplained value |
| The encoder uses one random symbol twice | A read returns another index's symbols |

## Review of the repair protocol

No leak was found, on paper or by the audit. Cases considered: a plan replayed on a subset of its participants, dependent helpers, pads that
are not codewords, a lying processing node that makes a target store garbage, and the fingerprint check as an oracle.

One limit was found. The helpers deal the key pad to each other, so at k = 40 the 6 trunks between the 4 groups of a job show every dealer's word on rank 40,
and hence the key (`TestTrunksCanRevealDegradedKey`). No promise is broken: those trunks show nothing of the ciphertext. Adding a data pad to the key
pad would close it, at the price of 13 more participants in every key job. It is a stated limit instead.

## Real sizes, failures and texts

A review showed five mutants that survived, because the audit ran kilobytes, successful writes and no gateway.

- **The exact analysis already scaled.** Its cost is linear in the width of a vector, so a 50 MB file and a 4 MiB job needed only new
  workloads. The one change was to complete shares block by block, because an abandoned attempt leaves blocks that reached fewer than k servers.
- **Those blocks cannot be explained linearly**, so scans cover them: fingerprints, a marker in pooled buffers, runs of bases, repeated symbols.
- **Comparing two files under the same entropy has a blind spot.** The key is then the same in both runs, so a key in a log or a header
  distinguished nothing. The scan for drawn symbols closes it; the mutant that puts the key into an error message shows that.
- **Windows of 4 bytes do not suit logs**, where 4 digits occur by chance. Texts are compared word by word.
- **A mutant must die for its leak.** Two of the first twelve failed an earlier assertion, one in a health test and one in the check of reads. Each
  mutant now names the finding that it expects.

Plaintext has a buffer pool of its own, so the stale-buffer mutant could no longer send another file. The marker is what kills it.

## Independent mutants

A model that had written none of the code listed ten mutants before it opened the audit or its mutants (`independent_mutants_test.go`).

| Mutant | First run | Killed by |
|---|---|---|
| Token leaves are not hashed, so a token holds its neighbor's secret | **Survived** | New: a token's secret may occur only in writes to its server |
| A fingerprint error quotes the computed value | **Survived** | New: `TestFailureTexts` |
| A mismatch reports unmasked projections | **Survived** | New: `TestFailureTexts` |
| An upload ID hashes the metadata | Killed | An unexplained value |
| A refused request logs its MD5 | Killed | The comparison of two files |
| The request counter has the content type | Killed | The same. The existing set had nearly this mutant |
| Both projections have one mask | Killed | A mask without a form |
| A scrub has 12 mask dealers | Killed | 42 leaked dimensions |
| Lanes rotate from block to block | Killed | A message without a form |
| Local repair packs the key at threshold 12 | Killed | A message length that fits no job, and not a measured leak |

The first survivor passed the comparison of two files. All three were then built into the whole audit at once. It reported nothing before a timeout of 10 minutes,
on a loaded machine, ended it in the repairs of `TestRealSizes`. The tests after that have no client and no damaged share. The survivors show two blind spots:

- **No workload had a damaged share**, so no error of that path was ever recorded. Neither leaked value is a symbol of a share, and projections are salted by
  the challenge, so the scan and the comparison would miss them too. The new rule allows no long value in such a text but the job's and the segment's ID.
  It does not cover the store's own log, or a client's errors on a damaged read.
- **Tokens were explained by the product's own derivation**, so a mistake in it was on both sides. The new scan needs no derivation. It would still miss a
  secret that can be computed from another token without occurring in it.

## The full audit after the codeword check

On 671237f the 2,000 repairs stopped after 500, because a share's generation changed while a job read it, most likely in a compaction. A holder now reads it again, and the
test then passed. The mutant with a lower extractor threshold survived `TestLargestJobs`, which had caught it only by a message length; the audit has since taken that
length from the production code. The exhaustive test of the small code measures its leak, so the mutant now runs against that test.

## The full audit after the relays and the comparison of moved shares

`make audit` passed on 451f395 at the first attempt, with no skipped test, and killed all 55 mutants. It took 41 minutes and 153 CPU-minutes on 10 vCPUs of a shared machine.

## The full audit after lanes and extents

The first run, on 050e245a, failed 7 of 94 tests. It took an hour beside other work, and the machine was out of memory for about 3 minutes.

| Failure | Cause | Change |
|---|---|---|
| Of 68 mutants, "a pad is never drawn beyond 1 MiB" survived | With 15 lanes the largest job has pads of 560 KB, so the mutant changed nothing | `TestLongestLanes` has 3 lanes, and kills it |
| `TestLargeLocalRebuildIsVerifiedOrReplacedAtOnce`: 5 of 5 repetitions with `-full`, 0 of 5 without | The test was wrong. Its 52 MB are shares of 4.46 MB in the small code and 1.25 MB in the default one, and only a rebuild of 4 MiB is verified at once | The file's size follows the code, and the test asserts the share length. With the same timeout it passed 5 of 5 runs with `-full` |
| `TestCluster`, `TestRealSizes`, `TestSpares`, `TestEntropyDevice`, `TestControlMaskNotDrawnForItsCheck` | Timeouts in real time, probably from the lack of memory | The control now runs in virtual time; the other four do not. On 19bc9a52 all but `TestCluster` passed once with `-full`. `TestRealSizes` alone needs 12.6 GB |

### A false leak of the key

On 19bc9a52, `TestCluster` ended its 2,000 repairs with rank 54 for the 56 servers of rank 53 that also see every blinded value. My first guess, the scheduler's concurrent jobs,
did not reproduce it. A check after each transcript did, in 1 of 600 repairs that this adversary planned.

Since lanes, a collector can be the key relay of a target. In that job it received the blinded result `c[i] + p[i]` before the last word of the pad `p[i]`. The regression takes inputs
in the order of arrival, and offers every server the share of its index. So it explained the relay's pad message as the result minus `c[i]`. That identity is true, and its share terms cancel on every
codeword. But the audit took any form with share terms for a blinded value, and so gave the adversary a pad that passed between two servers outside it. The protocol was not at fault.

A key pad message now counts as a blinded value only if its share terms do not cancel on the recorded shares. `TestLateKeyPadIsNoBlindedValue` forces that order of messages, and reports the same
leak under the old rule. The failed run kept no transcript, so that it had this cause is inferred from the equal symptom. The 2,000 repairs have not been repeated with the new rule.
