# Review of limited keys, locks and the changed tests

A model that had written none of it read the code of [limited keys](../decisions/offline-root.md) and [locks](../decisions/locks.md) at 74af42f4, against [the design's review](access-design.md).
It ran single tests, and no cluster of its own.

## Findings

| | Finding | Result |
|---|---|---|
| 1 | **The root key certified a public key that a limited key had chosen.** After `update-ca`, `set-grants --inventory` gave it any other bucket, and `renew NAME` made it outlast the key's removal | Both need the lab's signing request, or `--trust-limited-keys` |
| 2 | **A successor renewed the labs of a removed key.** Its directory starts with their records, so `renew --all` let a thief back in | The same guard |
| 3 | **`set-passphrase` without a terminal kept the generated passphrase**, and reported success | It refuses |
| 4 | **[A backup from an abandoned history erased a locked version](../bugs/restore/abandoned-backup-erases-locked-version.md)** | Fixed for a deleted version, an aborted upload, and a second completion with the same parts. Any other such backup is refused, and erases nothing |

## No fault found

| Question | Why it holds |
|---|---|
| Can a limited key certify more? | Every request checks kind, name and all grants, timed ones included, against the present entry. The key has no certificate, so it starts no chain. Its revocations count only for labs that it covers |
| Can it use another bucket's prefix grant? | Voters and share servers refuse a grant to a covered name, unless its signer trusts limited keys |
| Can the root key undo its revocation? | Excluding the lab or removing the key would, and `apply-config` refuses both without `--force`. The catalog itself does not check that |
| Can a grant destroy a locked version? | A version is retired only by `destroyVersion`, a rewrite, and an overwrite without versioning, and each is guarded. A tombstone or a closed epoch keeps `Abandon` from a registered segment |
| Can one wrong clock? | The median has at least 3 samples. The leader's monotonic clock continues it for at most 30 s, which is the most that a lock can end early |
| Can a restore of an ancestor? | Destruction, expiry and the release wait for the survey. A backup of format 4 gets format 5 before the survey starts |
| Can old and new voters diverge? | The leader proposes no lock and no confirmed time before format 5, and a configuration with a limited key needs it. Neither the merge of revocations nor a lock rule reads a clock |

## Open

- The keepers change with the groups. A catalog that is lost before new keepers have copied the log depends on the old ones answering within 200 ms of the quorum.
- A gateway acknowledges the repetition of a locked write to a write-once key by a lookup, without waiting for the keepers.
- A limited key can list any public key among a lab's revoked ones, and the root key then refuses signing requests with it. It can also set the previous grants that the audit log shows for a lab's first certificate.

## Changed tests

This covers every change to an existing test from fca1962f to 461625bc, and three earlier ones.

| Weaker | Change | Result |
|---|---|---|
| `TestRepairTakesWhatReadersLeave` | Ten short runs are pooled in place of one of 40 s. The previous test fails on the new controller, with 1.33 against 1.3 | Not restored; see below |
| `TestRepairYieldsToABulkTransfer` | The regained utilization is a mean of 10 seeds | Kept. The previous test passes, and its bound [never held for all seeds](test-review.md#the-throttles-link-model-over-many-seeds) |
| `TestOverloadedReadsAreRefusedEarly` | An admitted read may now be refused, which was a failure. That is the new design: 53 to 83 of about 440 refusals at an overload's onset, after up to 1.15 s | A new bound allows a tenth once the overload is known. Eight runs had none |
| `TestLocksOutlastRestoresOfAnOlderBackup` | Lost its second restore | Restored; it passes |
| The gateway's `checkLocks` | Checked the copy of a withdrawn version only for the administrator | Checks both key pairs |
| `TestRandomOptionsGiveValidRolesThatFitInMemory` | A proportional bound replaced the memory limit, and exceeds it for large jobs | Has both |
| `TestRolesExistWithZoneAndTwoServersDown` | Its bound is stricter, 13 for 14, but it had one layout in place of 20 random ones | 20 again, with the two servers in any group |
| `TestSmallCodeWithDealersThatShareTrunks` | Inferred shared trunks from the number of dealers, and no forwarded plan shared one | Asserts the threshold. The legacy plans also run with 5 groups |

The link model's p99 ratio with 4 zones and readers at 30%, for seeds 100 to 119 and 40 s each:

| Median; seeds at or above 1.3 | 100 Mbit/s | 300 Mbit/s | 1 Gbit/s |
|---|---|---|---|
| fca1962f | 1.19; 0 | 1.24; 1 | 1.23; 1 |
| Now | 1.18; 2 | 1.28; 5 | 1.26; 3 |
| Now, with an increment of 512 bytes | 1.16; 1 | 1.25; 3 | 1.25; 1 |

So [the even shares](../decisions/priority-queue.md#zones-that-share-a-link) cost a little latency, which the pooled test hides. No controller met the bound for every seed, and tuning one to the old seed would prove nothing.
`TestKnownBugSomeRunsDelayReadsBeyondTheBound` now shows the miss.

| As strict, or explained | Why |
|---|---|
| `TestMonitoring` | Its file has had two segments since extents. The counts stay exact, and it now checks that the truncation damages a share |
| The fault campaign's probes; the disk model's calls | The first sends each segment's own length, and the second keeps its file open. No limit, seed or workload changed |
| The campaign's versioned client | Locks every fourth key in place of purging it, and adds their checks |
| The tests of the client's admission and fetch limiter, and of the readahead's eviction | Replaced with their mechanisms, by tests with the same or more assertions |
| `TestJobsFitInTheMemoryLimitWithAnyLanes` | Follows the larger window: three quarters of a limit that is about two thirds as large |
| The catalog's bytes per file | Waits for the change log to expire, so the figure leaves that out |
| The headline's repair CPU | For a lost server it now counts one zone. Add `check_cpu_seconds` to compare with earlier figures |
| Refusals of tags, retention and expiry rules | Those are implemented, and other calls took their place |
| `TestFormat4Opens` | Lost the generations, which left the attributes before any release |

Every mutation check already fails in a short run if one of its edits no longer applies. One of the audit's did not apply, and was fixed.
