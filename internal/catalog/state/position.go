package state

import "github.com/tinmoor/coset/internal/catalog"

// advancePosition takes Command.Position. The leader reads its clock before it orders a command, so the readings may descend.
func (t *execution) advancePosition(leaderReading catalog.Position) {
	if t.Cluster != nil {
		t.Counters.Position = max(t.Counters.Position+1, leaderReading)
		t.HasClockReading = t.HasClockReading || leaderReading != 0
	}
}

// startPositions begins at the wall clock, so that SkipCounter exceeds the positions of a lost history.
func (t *execution) startPositions(isUpgrade bool) {
	t.Counters.Position = max(1, catalog.Position(t.Counters.Time))
	if isUpgrade {
		t.Counters.RecordedSince = t.Counters.Position
	}
}

// skipPositions invalidates the positions that clients have from a lost history.
func (t *execution) skipPositions() {
	// The positions may have started at a wall clock that was ahead, so the time since the backup counts too.
	lostDuration := max(0, t.Counters.Time-t.Cluster.RestoredTo)
	position := catalog.Position(t.SkipCounter(uint64(t.Counters.Position) + uint64(lostDuration)))
	t.Counters.Position, t.Counters.RecordedSince, t.Counters.RestorePosition = position, position, position
}
