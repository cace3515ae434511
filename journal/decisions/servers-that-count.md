# Which servers count

## The problem

Lock keepers, a restore's voters, the registrars of a takeover and the servers that store a revocation each counted all configured groups in their own way. Three scripts showed lasting refusals
with uninstalled groups or spares, and reading showed a lost lock.

## Decision

| Count | Servers | Why |
|---|---|---|
| Lock keepers | One per share index, from the arbiter groups | Only a restore reads them, and it already needs a quorum of [arbiters](arbiter-groups.md) |
| A restore's voters | Live arbiters first. The restore returns their slots from spares | A spare is never a voter |
| The survey of lost commits, `list-unreadable` | Arbiter groups, and any other that has reported a disk | A drained group is no arbiter, and may still hold shares |
| Registrars and signers of a takeover | The signed configuration | They protect P5 against a lying catalog, which chooses the arbiters. Two quorums of arbiters share only 17 servers. For uninstalled second groups, 74 of the first 75 are a quorum too, and any other needs 58 of those |
| Servers that store a revocation | The signed configuration | A lying catalog could otherwise leave out the servers that it then uses for a read |

**The keepers' proof.** A change is acknowledged once two thirds of the keepers of each set of the record have it. The leader drops the outgoing set only after two thirds of the other's keepers have copied the whole log.
So the common set of the newest stable record has every acknowledged change. A restored catalog first copies a record under which a census passes, which contains that set, and then asks three fifths of each set's keepers.

**A round of 0.5.0** needed any 132 of 150 registrars, so it may have only 57 of the first 75. It then shares 56 indexes with a later round of 74, one fewer than the
[lemma](dead-servers.md) uses. For such a pair, the missing index counts as one more unreliable ID in Assumption R. Requiring all 75 would exclude the dead server itself.

## Options that failed

| Option | Why not |
|---|---|
| The highest slots of the arbiter groups | From 38 groups on these are two slots, of which one batch of a restart stops half. A zone with over a third of the groups is a quorum by itself |
| The arbiter record of the backup | Its groups may have been drained and wiped since |
| A longer grace period for former keepers | A timer bounds nothing |
| A takeover's round among 66 of the first 75 registrars, while the second groups are not installed | It shares only 48 indexes with a round of 132 of 150, and the proof needs 57 |
