# Verifying repairs: the codeword check

## Problem

Fingerprints are public and linear, so a lying dealer can add an error that passes them. In a test, one such dealer made all 15 targets of a
group rebuild store wrong shares. A later, honest rebuild of another zone spread the error: all 75 shares passed the disk scrub, the right ones
had rank 42, and the file was lost.

## Design

The starting design came from a model's review: commit to nonces, deal two masks, disclose the nonces, and compare masked random projections.
[docs/scrub.md](../../docs/scrub.md) describes what was built, and [docs/secrecy.md](../../docs/secrecy.md#the-codeword-check) proves it. Proving it
again found four flaws in that design or around it. Each has a test that fails without its fix.

| Flaw | Attack | Fix | Test |
|---|---|---|---|
| "Verified" counted the rank of all holders | An unverified zone gets errors from the 12 dimensions that vanish on 3 other zones. All 60 holders then agree, a drain is "verified" and wrong, and its source is deleted | Only holders of verified shares count | `TestUnverifiedSharesVerifyNoOthers` |
| "Replace a share if that job verifies" | Any server can start that job on a healthy file. Four liars of one zone overwrite another zone with a second codeword. That loses the file, or forges a read of an unsigned one, at will | Overwriting a verified share must tolerate 6 liars | `TestFourLiarsCannotReplaceVerifiedShares` |
| The catalog believed the coordinator's acknowledgements | One server commits two moves without copying a byte, and 30 sources delete their shares. No check is involved | The leader probes the new servers. A source waits until its successor is verified | `TestRepairFinishesDespiteLyingCoordinator`, `TestSourceOutlastsUnverifiedMove` |
| A mark could stay for good | After the promised loss of a group and 2 servers of another, rank is k + 1. No later check can verify, and each replaced disk lowers the verified rank further | A check among the 75 servers of the placement clears the mark after one scrub interval | `TestSharesFromRankKAreAcceptedAfterScrubInterval` |

The second fix has a price: a whole wrong zone from the first release cannot be told from that attack, so the scrub only reports it.

The fourth fix had a severe flaw of its own, which another model found when it checked the proof. It first required only all 75 *indexes*. One lying holder
could plant a second codeword in two groups outside the placement, have those marks cleared after an interval, and then use the 30 "verified" shares to
overwrite two real zones. The verifier now asks 3 voters for the placement (`TestOneLiarCannotVerifyPlantedShares`). The same check showed that two liars
can overwrite a right unverified share, and that keeping a superseded share would save the file from three colluding holders. Neither was changed.

## Options

| Question | Options | Choice |
|---|---|---|
| How do projections reach the targets? | Signed, through the coordinator: 900 signature checks per job, about 40 ms by estimate, and certificates to pass on. Or 900 one-way messages on connections that the key pads need anyway | Direct. A holder can then tell a target and the coordinator different things, so a rejecting target returns what it got |
| Weights | A full random vector from SHAKE128: 2 MiB per member and job, about 0.3 CPU-s per job by estimate. Or row times column factors: 12 KiB | Factors. The error bound doubles, to 2^-63 per vector |
| Who deals masks? | All 35 dealers, or the first 13 | 13: only they need connections to the witnesses |
| Where do masks travel? | Messages of their own would double those of a key job. In the pad's header, the audit's scan for secrets outside bodies refused them | At the end of the pad's body |
| Do targets check each other? | Yes, as designed: one lying target fails the whole job | No. Each needs only the holders and itself |
| How many liars must "verified" tolerate? | 3 needs all 60 other holders, so one dead server would leave a whole rebuild unverified | 2, which the write rule implies |
| When is a suspect excluded? | After one failed check, a lying dealer removes honest holders until nothing verifies | After two, with other dealers |

Finding a lying helper by drawing 54 of 60 again succeeds once in 10 times, and once in 1,000 for three. But the targets hold the codeword of what
the helpers sent, so decoding helpers and targets together names the liar in one step.

## What remains impossible

While a group is rebuilt, the other 60 shares have distance 4. Three colluding holders of one group can make their errors look like one
error of an honest fourth. Excluding that one gives a wrong result; never excluding anyone lets one liar stop the rebuild. A drain has its
source, and distance 19.

## Wrong guesses

- Replacing an unverified share first needed a verifying check. With two liars in one group, a forged zone then stayed wrong for good,
  though the right codeword was known. It now needs tolerance 1, and the new share stays unverified.
- Delays proportional to the scrub interval would have started a full scrub 9 s after the start of a development cluster. They now have minimums.
- The first cluster tests read with an administrator's certificate, whose reports made servers drop the wrong shares. That would have hidden a scrub that does nothing.

## Cost

A group's rebuild on 75 processes, 32 vCPUs, tmpfs, without and with the check alternately. CPU-seconds per rebuilt GB, median and range.

| Jobs | Rebuilt | Without | With | Cost |
|---|---|---|---|---|
| 1 MiB | 1.1 GB, 5 runs | 94 (89 to 120) | 106 (100 to 107) | 12%, over the limit of 10% |
| 2 MiB on both sides; nonces hashed without CBOR; holders no longer zero their own ranges | 3.4 GB, 4 runs | 84 (83 to 91) | 88 (87 to 89) | 5% |

The check sends 0.3% more bytes. Its cost is messages, about 1,050 more per job of 2,650, so it is a larger part of a rebuild of small batches: the first row
is the better guide to those. The rows also differ in size, so they do not isolate any one change. By the profile, the hashing was 1.3% of a job.
