package quorum

// LogPosition identifies a log entry.
type LogPosition struct {
	Term, Index uint64
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other (Raft, section 5.4.1).
func (p LogPosition) IsBefore(other LogPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// SelectLater returns the more up-to-date of two positions.
func SelectLater(a, b LogPosition) LogPosition {
	if a.IsBefore(b) {
		return b
	}
	return a
}
