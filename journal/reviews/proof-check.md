# Check of the proofs

A model that wrote neither the proofs nor the code read both, line by line. No person has checked them. The computations were one-off programs on the
production packages.

## Flaws

| | Flaw | Evidence | Outcome |
|---|---|---|---|
| 1 | **One lying holder could destroy a file.** It plants another codeword, unverified, in two groups outside the placement. After a scrub interval these complete a check of all 75 indexes, which cleared their marks. They then vouch for overwriting two real zones | `TestOneLiarCannotVerifyPlantedShares` ended with right shares of rank 53. That probes keep the collector from deleting the planted shares is by reading | Fixed: 3 voters must name the holders as the segment's placement. The fix was read too |
| 2 | **Unverified shares counted as witnesses.** The same planted shares, a false placement and a past reader forge a read of format 1 that counts as verified | The planting was run, the read was not | Fixed: `TestUnverifiedSharesConfirmNothing` |
| 3 | **One follower could delete shares.** A classification needs two voters, but a page of the dead log needed one | Reading | Reported, and open at the time of this check |
| 4 | Two liars can overwrite a right unverified share, with verified holders of rank k + 1. The proof claimed that no right share is ever taken | Rank argument | The claim is corrected |
| 5 | A catalog can name a segment of format 1 for any key of its bucket, so signatures protect a name only in a bucket without those | Reading | Stated as a limit |
| 6 | Forged moves within a zone show its 14 key shares on one trunk, so 4 trunks and one server obtain the key at k = 54. No promise depends on that | Reading | Stated as a limit |
| 7 | The health tests kept the first 16 bytes of the kernel's reads: half of a ChaCha20 key or of a segment key | Reading | Fixed: `TestHealthTestsKeepNoPartOfAKey` |
| 8 | A renewal keeps the key, so a stolen key follows it. Peers with a self-signed certificate can cause 50 catalog reads a second on each server, and use up the limit of real renewals | Reading | The first is stated as a limit. The second is open |

## Claims

| Claim | Verdict | Computed |
|---|---|---|
| The check reveals nothing | Holds. The code enforces one answer per commitment, the run ID on every message, valid fingerprints, and the stored dimension and length | |
| The check is sound | Holds. A member returns its nonce only after its ranges and masks are fixed | |
| Projections need no signatures | Holds: each verifier decides on what it received itself, so equivocation fails only that verifier | |
| Only verified holders count toward rank k + 2 | Necessary, and enough for the induction. Clearing a mark by age is outside it (flaw 1) | |
| Overwriting a verified share tolerates 6 liars | Holds, given right marks | |
| The leader probes, and a source waits for its successor | Holds: the source's own probe carries the safety. The leader applies k = 54 also to degraded segments, which only admits unverified shares sooner | |
| The dealer threshold of a plan | Holds | Equal to the maximum over all sets of groups, for the 106 valid ones of 2,000 random plans |
| Local repair at thresholds 12 and 13 | Holds | All 455 and 105 square submatrices of the decoder are invertible |
| Threshold 6, the lanes | Holds. The code fixes the lanes, allows one low threshold, and requires the trunk guarantee | All 5,005 square submatrices are invertible |
| Threshold 6, the other symbols | Holds. "Any 3 slots have at most 6 links" was false for 8 linked slots, but the proof needs only 2 | 6 servers and up to 6 links learned only their own lanes in 3,000 samples. With up to 8 links, 100 of 300 leaked |
| Write tokens; signed rows | Hold, for one segment. See flaw 5 for names | |
| Witnesses | Holds for shares that are right on honest servers. See flaw 2 | |
| One lying follower cannot decide a lookup | Holds for an even number of voters, which the planner keeps. The fallback asks distinct voters | In 100,000 random orders of answers, no stale result with 10 or 12 voters, and 1,528 with 11 |
| The renewal handshake | No way to a request without a valid certificate: the handshake proves the key, issues no ticket, and other connections are verified again. See flaw 8 | |
| The entropy source | Each draw has its own key, the tag is overwritten, and a device is XORed in at full length. See flaw 7 | The bound on false alarms, on paper |
| The threat model | Has all the corrections that the earlier review asked for. Flaws 4 to 6 and 8 are added | |

## Three liars in a group's rebuild

The 60 remaining shares have a codeword with the support {0, 12, 13, 14}. With its first three symbols added, `CorrectWord` returns the wrong word and blames
index 14. The other 59 holders tolerate 2 liars, so the wrong shares become verified, also under an honest coordinator.

- **The wrong rebuild is inherent** in finishing despite one liar without the key: three liars at 0, 12 and 13 are indistinguishable from one at 14.
- **The loss is not.** The right shares keep rank 54 until the scrub overwrites index 14, in a check that seems to tolerate 17 liars. Then they have 53.
  Keeping an overwritten verified share until a client has checked the file would save it. That is not built. A group and 3 servers is beyond P1.
- **A read** of format 2 refuses. One of format 1 can be forged with a past reader's help, and counts as verified.

## Not checked

- Key relays, which did not exist yet.
- The rank formula of the code, the field kernels, and the primitives.
- The scheduler's and the scrub's choice of plans, and so whether repair always finishes without the liars.
- Raft, the restart gate and recovery; the pages of part lists; the search for wrong shares in a read.
- Timing, and races between jobs. One is known: ranges staged to replace an unverified share survive if that share is lost and rebuilt as verified meanwhile. It needs 2 liars.

## Second check: placements, findings and moves

A model that wrote none of it read the changes since dafce1d to the codeword check, to the replacement of shares and to their proofs. No person has checked them.

| Claim | Verdict |
|---|---|
| Findings and holder groups reveal nothing new | Holds. A finding is a function of the blinded projections and of public values, and a placement is public |
| The inbox that sums fragments | Holds. It accepts each byte of a sender once and in order, clears the sum first, and returns it only when all senders are complete. So masks are fixed before the nonce |
| The entropy source | Holds. The cipher overwrites the whole destination with the key stream, and the kernel's bytes replace the tag |
| Verified shares are right, with 2 liars | Holds. A target's cached placement can be a former one, which the proof now says |
| No job replaces a verified share | Holds, except for a race: the mark is read before the write, not under the store's lock. It needs 2 lying holders or 7 other servers, and the old share is quarantined |
| A move loses no index whose servers are honest | False. If one member of the new group lacks a verified share, a lying member's claim makes that index's source erase its own. P1 still holds. The claim is corrected |
| After three liars the right shares keep rank 54 | False. See below |

Three holders planned the jobs of two successive drains, without the source and a fourth server, and then restored their own shares. On the small code, with honest
coordinators, the findings named only other servers, both sources erased their right shares, and all 5 files were lost.

- Fixed: a source keeps its share of any segment with a finding. The same one-off test then left all 5 files readable.
- Fixed: one server could fill a finding's list of suspects in advance, so that the true suspect erased its share (`TestFullSuspectListDoesNotDisplaceOwnEntry`).
- Open, by reading, and stated as limits: liars can suppress the finding, because a move commits without a successful scrub; and a finding keeps the bucket of its first report.

The read's search for a zone and 3 shares, and the audit's forged requests, were not checked.
