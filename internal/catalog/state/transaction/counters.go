package transaction

import "time"

func (t *Transaction) AllocateSequence() uint64 {
	t.Counters.Sequence++
	return t.Counters.Sequence
}

func (t *Transaction) GetUnixTime(unit time.Duration) uint64 {
	return uint64(max(t.Counters.Time, 0)) / uint64(unit)
}

// SkipCounter returns a value above those that counter has had in any lost history. The wall clock orders the restores, and
// the fixed gap suffices for a single one under a wrong clock. A counter leads the clock by up to that gap, 4 s.
func (t *Transaction) SkipCounter(counter uint64) uint64 {
	const gap = 1 << 32
	return max(counter+gap, t.GetUnixTime(time.Nanosecond))
}
