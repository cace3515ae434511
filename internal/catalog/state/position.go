package state

import "github.com/tinmoor/coset/internal/catalog"

// changeCounters is the part of counters that format 5 adds for the changes of keys.
type changeCounters struct {
	// Position is that of the last command.
	Position catalog.Position `cbor:"40,keyasint,omitempty"`
	// RecordedSince is the position after which every change has its record. It is 0 for a catalog that has always had format 5,
	// was never restored, and has dropped no tombstone.
	RecordedSince catalog.Position `cbor:"41,keyasint,omitempty"`
	// RestorePosition is that of the last restore or lossy recovery. It is above every position of the lost history.
	RestorePosition catalog.Position `cbor:"42,keyasint,omitempty"`
	// ExpiredUntil is the position of the last tombstone that was dropped.
	ExpiredUntil   catalog.Position `cbor:"43,keyasint,omitempty"`
	TombstoneCount int64            `cbor:"44,keyasint,omitempty"`
	// LastPurgePosition spares most commits the search for a purgeTombstone.
	LastPurgePosition catalog.Position `cbor:"45,keyasint,omitempty"`
}

// advancePosition takes Command.Position. The leader reads its clock before it orders a command, so the readings may descend.
func (t *transaction) advancePosition(leaderReading catalog.Position) {
	if t.cluster != nil && t.hasFormat5() {
		t.counters.Position = max(t.counters.Position+1, leaderReading)
		t.hasClockReading = t.hasClockReading || leaderReading != 0
	}
}

// startPositions begins at the wall clock, so that skipCounter exceeds the positions of a lost history.
func (t *transaction) startPositions(isUpgrade bool) {
	t.counters.Position = max(1, catalog.Position(t.counters.Time))
	if isUpgrade {
		t.counters.RecordedSince = t.counters.Position
	}
}

// skipPositions invalidates the positions that clients have from a lost history.
func (t *transaction) skipPositions() {
	if t.hasFormat5() {
		// The positions may have started at a wall clock that was ahead, so the time since the backup counts too.
		lostDuration := max(0, t.counters.Time-t.cluster.RestoredTo)
		position := catalog.Position(t.skipCounter(uint64(t.counters.Position) + uint64(lostDuration)))
		t.counters.Position, t.counters.RecordedSince, t.counters.RestorePosition = position, position, position
	}
}

func (m *Machine) publishPosition() {
	if m.OnPosition != nil {
		m.OnPosition(m.counters.Position, m.hasClockReading)
	}
	m.hasClockReading = false
}
