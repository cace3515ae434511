# A spare takes over a dead server's index

A model designed this on paper. Nothing is built, the proof is unchecked, and all figures are computed.

A dead server waits for a person and the CA key. A second death in its group moves 90 TB across zones.

## Options

| | Substitutes: the same index in the zone's other groups | **A spare in the group (chosen)** |
|---|---|---|
| Lying servers or catalog | Gain no index | Need the protocol below |
| Write rule, P1 | Hold | Hold |
| This and later single losses | Cross a trunk | Local repair |
| Second death | Global repair | A second spare |
| Trunk guarantee | Lost | Unchanged |
| Return of the server | A move back | It only serves reads |
| 5 groups | Impossible | Works |
| Cost | A seventh more on nearly full disks | 80 machines |

**Why substitutes fail.** A local repair with a substitute shows its share on one trunk, with packed repair, and with lanes if no other group deals. A group has 7 trunks within its zone.
After deaths in 8 slots, 6 trunks show 7 indexes, and 6 servers make that 13. At one death a week, 46% of files reach that within 5 years.
A coordinator that declares each slot dead reaches it at once. Global repair is private, but the brief requires repair inside the group.

**Why members' signatures alone fail.** Two deaths leave 13 signers, and two sets of 13 share only 11. So 11 lying members give a lying spare two indexes: 13 for 12 machines.
A group with old disks also forgets what it signed. The catalog may lie, and two quorums of [arbiters](arbiter-groups.md) share only 17 servers, fewer than 12 liars plus a group.

## Design

A **spare**, such as `g03x00`, has a CA certificate for a group and no slot. It gets no symbol or role. A server ID's **holder** is the machine that currently has it.

The CA gives each spare a **registry**: one group of each zone, or two if every zone has two. Their servers, the **registrars**, store signed **records**: claims, takeovers and configurations.

In a **round**, the caller sends its records to all registrars. Each atomically syncs them and returns all that it has. The caller discards answers from machines that any returned record supersedes.
The round needs **66 of 75, or 132 of 150,** server IDs within 10 s. After each start, a registrar repeats a round until one completes, and stores the result. It is then **synchronized** for that registry.
A **signing round** counts only synchronized registrars.

1. A slot is **overdue** for an observer after a grace period without an answer from a working disk. If two slots have been down for a quarter of that period, the one that failed first is overdue too.
   Only time with 13 answering slots, outside maintenance, counts.
2. Free spares act in turn. Once the slot is overdue for a spare and 13 members, it runs a round to find its earlier claims. Then it signs a **claim** for that slot, which is permanent.
3. Each member runs its own signing round with the claim. It signs the **takeover** if the slot is overdue and the round shows no different claim of that spare and epoch.
4. A takeover is valid with the signatures of the spare and of **13 other machines with distinct other slots of that group**. A successor signs with its own takeover attached.
5. The spare presents the takeover on every connection. Peers verify it before they send a symbol, store it, and stop treating the predecessor as the holder.
6. One catalog entry stores it, registers the new disk and retires the old one. Repair sees an empty disk.

Holders are ordered by the slot's revoked serial, the takeover count and the spare's number. So `revoke` and `replace-server` override a takeover, and a spare can succeed a spare.

The CA never gives a spare another group, or a slot without a takeover. It changes a registry only after a **release**: a claim that names the next registry instead of a slot, signed as in steps 3 and 4. That starts the spare's next epoch.

## Proof

Assume [today's model](../../docs/secrecy.md), unforgeable signatures and one identity per machine. For two rounds, a server ID is **unreliable** if

- a machine that answers for it lies, or
- it loses records, or a new holder synchronizes, during either round, or
- it answers from a new machine, or an old or empty disk, without having synchronized since.

**Assumption R.** For any two rounds, the unreliable IDs have rank below 54. That allows 12 liars, a group with old disks and 27 more; liars of rank 53 leave no margin. Deaths do not accumulate, because successors synchronize.

**Lemma 1.** Any two rounds of a registry share a reliable ID. *Proof.* They share 57 of 75 IDs, or 114 of 150, and so at least 57 indexes. A set of rank below 54 has at most 56. ∎

**Lemma 2.** A round Y that starts after a round X has completed returns X's records.

*Proof,* by induction on the completion times of Y and then X. Take their reliable ID.

- One machine answered both. It kept its disk, or lost it after X and synchronized again. By induction it has the records.
- Two machines answered, and the later holder synchronized before X. By induction, X and Y both return the record that supersedes the other machine, and discard its answer: a contradiction.
- The later holder synchronized after X. Being reliable, it answered only Y, and has the records by induction. ∎

**Lemma 3.** Of two signing rounds, one returns the other's claim. *Proof.* If they do not overlap, apply lemma 2. Otherwise their reliable ID kept its records throughout, and by lemma 2 one machine answered both. Its later answer has both claims. ∎

**Theorem 1.** No machine gets two indexes, unless a spare and 13 members of its group all lie.

*Proof.* Take the first violation. Members have their index from the CA, so it is a spare's. Each of its takeovers and releases has an honest signer, whose signing round returned no different claim.
By lemma 3 each epoch has one such claim. Every epoch but the last ended in a release, so all its takeovers name one slot. ∎

**Secrecy.** Twelve machines cannot meet the exception, so they have at most 12 indexes. For P5, count a lying spare as one more index of its zone. The exception's 14 machines then have the zone's whole rank already.
So a set below rank k gains no rank, under R.

A successor is in its group, and records contain no symbol. So the proofs for trunks and for [lanes](../reviews/lanes-proof.md) hold after any number of takeovers.
Two machines with one ID count as two servers, and can at most run one role twice, which those proofs allow.

**Theorem 2.** With 12 liars, a slot is taken over only if it was overdue for two honest machines of its group. *Proof.* Fourteen machines sign. ∎

So liars displace a live server only if its links were cut for that long. That costs a spare and a rebuild, and no secrecy.

**A lying catalog** signs nothing here. It can delay a takeover, or hide it from a client, which then addresses the predecessor at the same index.

**P1.** The write rule is unchanged. After step 6 the catalog refuses the old disk's acknowledgements, and never registers that machine again. A takeover erases nothing, and a running predecessor still serves reads. So it makes no file unreadable.

**One catalog.** The arbiters' proof needs one machine per ID, so a successor is no arbiter until the CA has adopted it. With two successors in each of 5 groups, the loss of a group plus 2 leaves 50 arbiters; 46 suffice.

## Later failures

- **A later single loss** is a local repair among 15 servers.
- **A second death** takes the second spare. If it precedes the first rebuild, one global repair restores 14 shares, and a local repair the last. The shorter timeout restores 14 servers before the group would move.
- **Three dead slots at once** leave too few signers, and the group moves as today. One silent liar has that effect with two dead slots.
- **Takeovers wait** while more than 9 of 75, or 18 of 150, registrars are down, as during a zone's outage. A smaller quorum would weaken P5.
- **A server that returns** learns of its takeover before it serves. It then gets no symbol, and may only fetch configurations and deletion statements. It keeps its shares, and serves clients whose read lacks rank k.
  Once the successor's shares are verified, it may be wiped and become a spare for that slot only.

## Spares for Tinmoor

Deaths are independent, one a week per 600 machines, spares included. A person restocks spares at a fixed interval, with the CA key. Cells count groups per year: those that lack a spare; those that move.

| Spares per group; in all | Weekly | Monthly | Quarterly |
|---|---|---|---|
| 1; 40 | 0.73; 0.006 | 2.9; 0.11 | 7.7; 0.86 |
| **2; 80** | 0.008; under 0.001 | **0.13; 0.004** | 1.0; 0.09 |

Tinmoor needs **80 spares, restocked monthly**. Without spares, 2.6 groups would move a year.

## Formats

All need catalog format 5. A client of 790e806 rejects a spare's certificate, so until adoption two successors in a group block its writes there.

- **Certificate:** `coset://spare/g03x00?zone=3`. Names are never reused.
- **Configuration:** `Group.Spares`: number, address, epoch, registry, optional only slot, and the group's revoked serials at installation. Signers revoked by then do not count.
- **Claim:** `coset spare claim v1`, cluster, spare, epoch, slot or next registry.
- **Takeover:** `coset takeover v1`, claim, the slot's revoked serial, takeover count; 14 `identity.Signature` values, which outlast expiry.
- **Server's disk:** `data/takeover-records`, with at most two claims per spare and epoch.
- **Catalog, map:** Takeovers by server ID; the map lists their hashes.
- **`coset/3`:** `ExchangeRecords`, `SignTakeover`; the takeover in a connection's first frame.

**Adoption** gives a successor an ordinary certificate for its slot, and revokes its predecessors.

## Build plan

1. `topology`, `identity`: spares, formats, verification, holders.
2. `takeover` (new, beside `lineage`): records, rounds, signers. A seeded model with liars and old disks must fail without each rule.
3. `transport`, `lineage`: dialing holders, successors' signatures, arbiters.
4. `membership`, `server`: overdue slots, spare and predecessor modes.
5. `catalog/state`, `catalog/service`, `client/download`: step 6, reads from predecessors.
6. `provision`, `cli`, `admin/health`: add, release and adopt spares; release before removing a registry's group; alerts for missing spares and conflicting claims.
7. `devcluster`, `test/faults`, `test/audit`: ten deaths without the CA key; views by machine.

**`coset dev start`** creates and starts two spares per group, with their registries, on the ports after the members'. Group and zone targets include them.
Its grace period of 20 s makes the shorter timeout 5 s. With a death every 10 s, only one group at a time should then lack two servers, so 10 groups keep dimension 54.
Tests that stop a server for longer need `--spares 0`.

## Open

- Progress and timing are argued, not proved. R is an assumption that no server can check; a resumed memory snapshot stays unreliable until it restarts.
- Repair does not use a predecessor's shares. A file that needs them requires `coset rewrite`.
- Each outage beyond the timeout consumes a spare, and an unfinished claim binds one to its slot.
- A discarded machine's key counts among the liars. The bound per generation of share renewal, and successor TLS keys, need their own proof.
