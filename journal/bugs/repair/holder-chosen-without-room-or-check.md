# A slot's holder was chosen without regard to room or completeness

**Found by** a tester (a model), for the first two symptoms, and by reading.

**Symptom.**

1. A primary with a full disk took its slot from a complete spare. Every file had 74 shares for good. An empty one did so while repair was paused.
2. A primary never got the slot of a dead spare while two other servers of its group were down.
3. A spare that only yielded became overdue, so its primary took the slot although the other 14 lacked shares.
4. A full spare was assigned a slot, or kept it, beside a free one with room.
5. A spare was assigned a slot whose takeover too few primaries could sign.

**Cause.** Three functions each had a part of the rule. None knew a standby's space, the map shows a yielding spare like a dead one, and a standby counted no time without the signers that only a takeover needs.

**Fix.** `catalog/service/standbys.go` has the rule, and the assignment, the yielding and the change share its predicates. Standbys report their space, and coordinators report a yielding spare.

- A spare yields only to a machine with room: its primary, or another spare if it is full itself. A full spare fails the signers' probe.
- A holder that yields loses its slot only after the completeness check. If that has not passed when the slot is overdue, it serves again until the group's repair is idle.
- A standby counts the outage of its own slot with any number of servers up. A free spare needs 13 primaries, and otherwise `doctor` names their number.

Filling a standby before the change was rejected: repair would have to address machines instead of share indexes.

**Cost.** Two optional fields; a machine of release 0.5.0 counts as having room, and its reports show no yielding. A full spare is excluded for a grace period before a free one replaces it.

**What remains.** A primary never yields, so one that is full keeps its slot like any full server. An empty primary with room costs a second rebuild, as the manual promises.
A holder that is excluded as slow counts as dead. A primary without room waits for a free spare with room, also while the registry is down.

**Tests.** `test/spares/holder_choice_test.go`
