# At most one catalog: arbiter groups and applied machines

## The problem

A recovery or restore cannot tell a dead quorum of voters from one behind a partition. So it stores a new [lineage](catalog-lineage.md) on a quorum of the
servers, and the old voters serve only under a lease from a set of servers that intersects that quorum. In 0.4.0 the sets did not always intersect,
because each party counted something else. Four tests and one script showed it.

| Party | It counted | Failure |
|---|---|---|
| The lease | A majority of the servers that had reported, if that was fewer | With 2 unreported groups, a lease of 38 and a restore of 61 were disjoint among 105 servers |
| A cold start, a recovery | All servers of the configuration | With 5 groups added and not installed, 83 had to answer, and 75 existed |
| All | Server IDs, not machines | 15 servers and 31 replacements recovered, while the 60 originals served |
| The lease | `CLOCK_MONOTONIC` | A suspended quorum served old versions after a recovery |

## Options

| Option | Why not |
|---|---|
| Count all servers of the applied configuration, and add groups in steps | Uninstalled groups still count. Adding 5 groups to 5 would be refused, and so would 4, with which a cold start needs 76 servers. |
| The oldest group of each zone | No state, but in 66 groups the loss of 2 particular ones would block a cold start. |
| A lease of 30 servers at any size, and a recovery by all but 29 | At 990 servers, a recovery after the loss of a zone would rest on an administrator's statement about 198 machines. Kept only where no record exists. |
| An administrator activates groups in a second configuration | A step that is forgotten leaves a large cluster on its first five groups. |
| **A replicated set of arbiter groups that changes by joint quorums** | Chosen. It needs no command, and one function counts for every party. |

## The design

**Sizes.** For a set S of groups with n servers, a *quorum* is q(S) = ⌊(n + 15) / 2⌋ + 1 of them, and a *lease set* is n − q(S) + 1: 46 and 30 of 75.
A quorum intersects every lease set of S. Two quorums share more than one group.

**The record.** `Map.Arbiters` holds a log index, a set of groups, and during a change the outgoing set too. Log indexes grow across recoveries, so they order all records.
Each server stores the newest record of a map that two voters have confirmed, in `catalog-arbiters`. The first record has index 1. It names all groups of a new cluster, or the target T (below) at the end of an upgrade.

**The census** (`lineage.Census`) is the one way to count. The asker exchanges lineages with all servers. Each first learns or stores the asker's lineage,
then reads its stored record, and then its own lineage. The census *passes under a record r* if every set of r has enough answers that

1. have no stored record newer than r, and
2. come from a machine of the newest applied configuration that the asker or an answering server holds.

r is the asker's own record, or a newer one that two servers report, and is of no later recovery than the asker's lineage.
A lease needs a lease set. Once it has ended, the unconfirmed servers of the group that has the most do not count. A cold start, a recovery and a restore need a quorum.

**Confirmation.** A server that has just started may have an old or empty disk. It is *unconfirmed* until a leader shows it a lease whose census began at least 8 s after that start,
and it has that leader's lineage and record. A recovery that it could have forgotten ended within 3 s of the start, so that census would have revealed it.
A lease that has not ended counts unconfirmed servers too. That is sound because a recovery or restore takes a second census after its 11 s, which counts only servers that have run since the first:
no old lease is renewed meanwhile, so it has ended before any of them can forget. A first fix lacked this, and a new cluster then lost its lease in a partition with 44 servers.

**Changes.** The leader commits each record, on the condition that the previous one is still current.

| The state has | The leader needs | It commits |
|---|---|---|
| A record of an earlier catalog, or none | A quorum under some record b | A copy of b |
| S | S is *stable*, and a quorum of the target T answers | (S, T) |
| (S, T) | (S, T) is stable | T |

A record is stable once a quorum of each of its sets has reported it as stored, and none of them knew a later catalog. T holds the groups that are installed, in use and not draining:
13 servers have reported a disk, and the group has a placement or a running server. T never has fewer than 5 groups. A configuration cannot remove a group that the record names, and a drain waits until it does not.

**Machines.** A server is an *unapplied replacement* if its address or its revoked serial differs from the applied configuration's. It counts for nothing.
`apply-config` makes it count. Without a catalog, `recover-catalog --fenced SERVERS` or `restore-catalog --fenced SERVERS` does: the flag must name every server that the
administrator's configuration replaces, and states that their predecessors are off. The command checks that a quorum would then answer, and applies the configuration on the servers.

**The clock.** The lease runs on `CLOCK_MONOTONIC` plus the time for which the machine was suspended, which is `CLOCK_BOOTTIME`.

## The proof

Assumptions:

- **A1.** Each server ID has one machine that counts. That is condition 2, plus the administrator's statement for applied replacements (see the limits).
- **A2.** A server keeps its stored lineage and record. The servers of one group may lose them in a restart. Two quorums share more than a group, and a lease leaves out what that group may have forgotten.
- **A3.** Servers report the truth, clock rates differ by at most 10%, and Raft is safe within one catalog.

Define the *common set* of a record: S for S, and T for (S, T). A record's copies and its successors contain its common set.

**Lemma 1.** After z is stable, no census passes under an older record that shares a set with z. *Proof.* A quorum of that set has stored z or a newer record.
By condition 1 they do not count, and the rest are fewer than a lease set.

**Lemma 2.** Let catalog K's lineage reach a quorum under b. Then no earlier catalog ever makes a record z stable that is newer than b and shares a set with it.
*Proof.* The two quorums share a server. If it stored z first, it did not count under b. If it learned K first, its report of z also reported K.

**Invariant.** Let z be the newest stable record, or the first record. Every record under which a census can pass is z, or a newer one that contains z's common set.

*Proof,* by induction over the steps. A new record is a successor of a record z' that its catalog made stable, or a copy of a record under which a census passed.
- A successor: if z' is z, it contains the common set. If a later catalog has made z stable, the successor is older than z, and shares the common set of z' with the first stable record after z', so lemma 1 excludes it.
- A copy by K of b: when the census passed, b satisfied the invariant. By lemma 2 no earlier catalog has since made a newer record stable. So z's common set is unchanged, or a later catalog's z excludes the copy by lemma 1.
- z'' becomes stable. It contains z's common set, so by lemma 1 it excludes every older record. A newer record that can pass is of a later catalog. By lemma 2, that catalog copied z'' or a newer record, so it contains the common set of z''.

**Theorem.** Let a recovery or restore K reach a quorum under b at time t. Then every census that an earlier catalog starts after t fails, or tells it of K.

*Proof.* Let it pass under r, which is of a catalog before K. At t, the invariant gives b and all records that can pass a common set C. By lemma 2, no earlier catalog makes
a record newer than b stable, so each later record of those catalogs still contains C. The census has a lease set of C, and K a quorum of C. By A1 they share a machine,
by A2 it knows K, and its answer says so.

So the old catalog's last lease began before t, and ends by t + 10 s. K serves from t + 11 s. A cold start is a census with a quorum, so it learns of K even if a group has lost its disks.
Two recoveries with one count meet at a server, which stores only the first. Two restores, whose voters start later, learn of each other in their cold starts, and stop.
A lossless recovery does not wait, because its survivors leave the old voters no quorum. Mutations do not rely on the clock: each waits for every voter, or for a census that began after its proposal.

`TestArbiterProtocolKeepsOneCatalog` in `internal/lineage` runs the real `Census` in a seeded model, with interleaved answers, partitions, restores from any record, and changes of the
groups: 1,000 seeds, with about 6,100 changes and 1,900 recoveries, and empty disks in one group. It asks whether any voter of a replaced catalog could get a lease from the servers that know no later one.
With any one of six rules removed, it finds two catalogs within 330 seeds. A first version drew the leases at random, and needed 65,792 seeds for the rarest.

## Without a record: the upgrade from 0.4.0

At catalog format 4 no record exists, because 0.4.0 voters apply the same log. All groups of the configuration then count. A 0.4.0 voter's lease may need only a majority of its active servers,
and no server can tell the command that number. So without a record, a restore and a recovery that waits for leases need **all but 29 servers**. That intersects every lease of any
5 groups or more, and every 0.4.0 lease with at least 58 active servers. With 5 groups it is the same 46. The same rule holds if every answering server has an empty disk.
That also intersects the leases under the first record, so the step to format 5 needs no joint record. The proof starts once that record is stable, seconds later.

Until the upgrade ends, the limits of 0.4.0 remain: uninstalled groups count for a cold start (and for the lease of new voters), and 0.4.0 voters count unapplied replacements. At format 5, servers refuse
the recovery of a 0.4.0 command, which counts by the old rule.

## What the review found

An independent tester (a model) broke the first version in three ways, on process clusters.

| Finding | Cause | Fix |
|---|---|---|
| One server with an empty disk gave a replaced catalog its 30th answer | A2 assumed that no disk is lost where a lease set meets a quorum | Confirmation. Rejected: a lease of 45, which would stop the catalog while files of dimension 40 are readable |
| After an upgrade with 4 uninstalled groups, no cold start ever succeeded | The first record named them, and could never become stable | It names the installed groups |
| The same after 4 of 9 groups had died and were removed | Dead groups stayed arbiters, and could be removed while they were | They leave once rebuilt, and cannot be removed before |

## Limits

- **An applied replacement is believed.** No protocol can check that a machine is off ([the argument](../bugs/catalog/replacements-of-running-servers.md)). Its predecessor is revoked on every server that has the configuration.
  So a wrong `apply-config` matters only if a quorum of the original machines never receives that configuration. The leader therefore renews its lease just before it proposes one. A wrong `--fenced` can make two catalogs.
- A hypervisor that stops every clock of a quorum is undetectable. Restart such voters.
- The arbiters change only while a quorum of both sets answers. Until then a draining group still counts, and its drain says so.
- With 30 to 44 arbiters, a lease that has ended may not return until more servers run.
- Lemma 1 needs servers that have not forgotten the newer record while an older lease lasts. [A second census](../bugs/catalog/lease-outlives-arbiter-record.md) now ensures that; the model leaves it out.
- One lying server can only withhold its own answer. Two can report a false record of at least 5 groups, which matters only together with a partition and a confirmed recovery.
