package pending

// EntryConflicts says which leaderless reads must wait for one entry.
type EntryConflicts struct {
	Index             uint64
	Keys              []string
	ChangesMembership bool
}

// Conflicts indexes the unapplied entries by conflict key. An overwritten entry stays in it until its index is
// applied, which only makes reads wait longer.
type Conflicts struct {
	indexes map[string]uint64
	// MembershipIndex is that of the last change of the membership in the log.
	MembershipIndex uint64
	entries         []EntryConflicts
}

// NewConflicts returns an empty table.
func NewConflicts() Conflicts { return Conflicts{indexes: map[string]uint64{}} }

// AddEntries records entries before the member acknowledges them.
func (t *Conflicts) AddEntries(entries ...EntryConflicts) {
	for _, entry := range entries {
		if entry.ChangesMembership {
			t.MembershipIndex = max(t.MembershipIndex, entry.Index)
		}
		for _, key := range entry.Keys {
			t.indexes[key] = max(t.indexes[key], entry.Index)
		}
		if len(entry.Keys) > 0 {
			t.entries = append(t.entries, entry)
		}
	}
}

// RemoveThrough forgets the entries up to appliedIndex.
func (t *Conflicts) RemoveThrough(appliedIndex uint64) {
	for len(t.entries) > 0 && t.entries[0].Index <= appliedIndex {
		for _, key := range t.entries[0].Keys {
			if t.indexes[key] <= appliedIndex {
				delete(t.indexes, key)
			}
		}
		t.entries = t.entries[1:]
	}
}

// GetLastIndex returns an index that covers every unapplied entry that has one of keys or changes the membership.
func (t *Conflicts) GetLastIndex(keys []string) uint64 {
	index := t.MembershipIndex
	for _, key := range keys {
		index = max(index, t.indexes[key])
	}
	return index
}
