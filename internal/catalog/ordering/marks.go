package ordering

// maxMarkCount is the size of one generation of a markTable. Two generations take about 10 MB.
const maxMarkCount = 200_000

// markTable holds, for each access, an upper bound of the positions of the proposed mutations that have it.
type markTable struct {
	current, previous markGeneration
	// floor is the highest position of the generations that were dropped.
	floor uint64
}

type markGeneration struct {
	positions   map[access]uint64
	maxPosition uint64
}

// getConflictingPosition returns at least the highest position of a proposed mutation that conflicts with accesses.
func (t *markTable) getConflictingPosition(accesses []access) uint64 {
	position := t.floor
	visitConflicts(accesses, func(conflict access) {
		position = max(position, t.current.positions[conflict], t.previous.positions[conflict])
	})
	return position
}

func (t *markTable) addMarks(accesses []access, position uint64) {
	if t.current.positions == nil || len(t.current.positions) >= maxMarkCount {
		t.floor = max(t.floor, t.previous.maxPosition)
		t.previous, t.current = t.current, markGeneration{positions: map[access]uint64{}}
	}
	t.current.maxPosition = max(t.current.maxPosition, position)
	for _, own := range accesses {
		t.current.positions[own] = max(t.current.positions[own], position)
	}
}
