# A spare takes over a dead server's index

A dead server waited for a person and the CA key. A second death in its group moved 90 TB across zones.

A model designed the first version on paper. [Another checked it](../reviews/dead-servers-proof.md), and built this one.

## Options

| | Substitutes: the same index in the zone's other groups | **A spare in the group (chosen)** |
|---|---|---|
| Lying servers or catalog | Gain no index | Need the protocol below |
| Write rule, P1 | Hold | Hold |
| This and later single losses | Cross a trunk | Local repair |
| Second death | Global repair | A second spare |
| Trunk guarantee | Lost | Unchanged |
| Return of the server | A move back | It gets its slot back |
| 5 groups | Impossible | Works |
| Cost | A seventh more on nearly full disks | 80 machines |

**Why substitutes fail.** A local repair with a substitute shows its share on one trunk, with packed repair, and with lanes if no other group deals. A group has 7 trunks within its zone.
After deaths in 8 slots, 6 trunks show 7 indexes, and 6 servers make that 13. At one death a week, 46% of files reach that within 5 years.
A coordinator that declares each slot dead reaches it at once. Global repair is private, but the brief requires repair inside the group.

**Why members' signatures alone fail.** Two deaths leave 13 signers, and two sets of 13 share only 11. So 11 lying members give a lying spare two indexes: 13 for 12 machines.
A group with old disks also forgets what it signed. The catalog may lie, and two quorums of [arbiters](arbiter-groups.md) share only 17 servers, fewer than 12 liars plus a group.

## Design

A **spare**, such as `g03x00`, has a CA certificate for a group and no slot. It opens no port, and gets no symbol or role. A slot's **primary** is the machine that the CA has certified for it.
Two questions are kept apart: which machines *may* have an index, which secrecy depends on, and which of them is the **holder** that serves it, which only availability does.

### Getting an index

The **registry** is the first group of each zone, or the first two if every zone has two. In a **round**, the caller sends the claims that it knows to these **registrars**. Each stores them durably, and
returns all that it has. A round needs **66 of 75, or 132 of 150**, within 10 s ([later](servers-that-count.md) also 74 of the first 75). Every server also exchanges claims with the next registrar once per grace period.

1. A slot is **overdue** for a machine that has seen it down for the grace period, or for a quarter of it beside a second slot. Only time with 13 slots up, outside maintenance, counts.
2. The leader assigns an overdue slot to one free spare. That asks the group whether it would sign, and runs a round for a claim that its own disk has lost. Then it signs its **claim** of the slot, which is permanent.
3. A primary signs the **takeover** if the slot is overdue, its holder fails a probe, and the primary's own round has stored the claim and shown no other of that spare.
4. A takeover is valid with **13 primaries of distinct other slots of the group**, none revoked before the spare was added. The spare presents it in every handshake, as a second certificate.

### Holding a slot

The map names the holder, and the transport dials it. A machine that holds no slot keeps running, follows the deletions, and reports to the leader as a **standby**. One catalog entry changes the holder and retires the previous disk.

- Any standby gets its slot once that is overdue and the holder does not run. [Room and completeness](../bugs/repair/holder-chosen-without-room-or-check.md) decide the other cases.
- A primary also gets it from a working spare. The coordinator first counts the spare as down, if the other 14 take shares and none is being rebuilt. The leader changes the holder once a survey has found those 14 complete.
  No commit counts a spare that is down. So the write rule holds without either machine.
- A standby that stores a share that an unreadable segment needs [replaces the holder](../bugs/repair/standby-shares-are-unusable.md).

A spare is never a voter or an arbiter, so [those proofs](arbiter-groups.md) keep one machine per ID. With two spares serving in each of 5 groups, the loss of a group plus 2 leaves 50 arbiters; 46 suffice.

## Proof

Assume [today's model](../../docs/secrecy.md), unforgeable signatures and one identity per machine. For two rounds, a registrar's ID is **unreliable** if a machine that answers for it lies, or if the later
answer comes from another disk, an older one or another machine, which has not learned the earlier round's claim since.

**Assumption R.** The unreliable IDs of any two rounds have rank below 54. That allows 12 liars, a group with old disks, 10 spares and 17 more. If the configuration has changed the registry between the rounds, the IDs that only one of them has count as
unreliable until they have learned the claim.

**Lemma.** Of two rounds with claims of one spare, one returns both. *Proof.* They share at least 57 indexes, and a set below rank 54 has at most 56. So they share a reliable ID. It stored the first claim before it answered, and its later answer has both. ∎

**Theorem.** No machine gets two indexes, unless a spare and 13 primaries of its group all lie. *Proof.* A primary has its index from the CA. Each takeover of a spare has an honest signer, whose round showed no other claim. By the lemma, they all name one slot. ∎

Twelve machines cannot meet the exception, so they have at most 12 indexes. For P5, a lying spare counts as one more index of its zone, and the exception's 14 machines have that zone's whole rank already.
A spare is in its group, and no claim has a symbol. So the proofs for trunks and for [lanes](../reviews/lanes-proof.md) hold after any number of takeovers.

A lying catalog can delay a takeover, or select another machine of the same index. With 12 liars, a spare gets a slot only if two honest machines took part, of which a signer found that slot silent.

## Results

On 10 groups of real processes, without the CA key, one server was killed every 10 s, 10 times, two in each of five groups. `coset bench --objects 1000 --size 1KB-40KB --rate 50 --duration 140s` ran meanwhile, on a busy shared machine. It is one run.

| | |
|---|---|
| From a death to the change of the holder | 18 to 27 s, at a grace period of 20 s |
| Reads and writes; failed; wrong | 6,938; 0; 0 |
| Placements that moved; segments of a lower dimension | 0; 0 |
| All files had 75 shares | When the load ended, 36 s after the last death |
| Three primaries were started again, and had their slots and shares | After 10 s |

A second run, with 500 files at 20 operations/s, had a load average of 1,500 on 32 cores. The holders changed 22 to 36 s after the deaths, none of 2,942 operations failed, and all files had 75 shares
when the load ended, 36 s after the last death. Every group kept its placements, and no segment had a lower dimension.

`TestTenDeathsHealWithoutAnOperator` repeats it in virtual time, and `TestSpares` in `test/audit` audits such a history.

Two first versions failed in those tests. A spare waited a second grace period after its takeover, because its server measured the outage anew. And the leader forgot a spare as soon as it held the slot, so the other spare took the same slot before it was up.

One run of the audit on 10 groups, on a machine at ten times its cores, timed out before all spares served, and left no diagnosis. Reading the code found one way to that result: the leader forgets an assignment in an election or when
reports are late, and both spares of a group then claim one slot. A spare now confirms its assignment just before it claims, and leaves a grace period to another that has claimed. That this was the cause is not proved.

## Spares for Tinmoor

These figures are computed. Deaths are independent, one a week per 600 machines, spares included. A person restocks spares at a fixed interval, with the CA key. Cells count groups per year: those that lack a spare; those that move.

| Spares per group; in all | Weekly | Monthly | Quarterly |
|---|---|---|---|
| 1; 40 | 0.73; 0.006 | 2.9; 0.11 | 7.7; 0.86 |
| **2; 80** | 0.008; under 0.001 | **0.13; 0.004** | 1.0; 0.09 |

Tinmoor needs **80 spares, restocked monthly**. Without spares, 2.6 groups would move a year. An outage beyond the grace period uses a spare as a death does, which these figures omit.

## Limits

- **Takeovers wait** while more than 9 of 75, or 18 of 150 or 17 of their first 75, registrars are down, as during a zone's outage. A smaller quorum would weaken P5.
- **Three dead slots at once** leave too few signers, and the group moves as before. So does a third death beside two serving spares, until one of them has become a primary. One silent liar has that effect at the second death.
- **A spare is bound to its slot for good**, also after the primary has returned.
- **A primary that returns with an empty disk** gets its slot too, which costs a second rebuild. `replace-server --address` makes the spare the primary instead.
- **A standby's shares** are usable only [after a change of the holder](../bugs/repair/standby-shares-are-unusable.md).
- A purge counts a standby's disk as retired, although it erases the shares too.
- `doctor` reports a spare with two claims only as down. The signers log the cause.
