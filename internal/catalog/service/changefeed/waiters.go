package changefeed

import "sync"

const (
	// waiterMemoryDivisor gives the waiting watches their part of the voter's request memory.
	waiterMemoryDivisor = 3
	// The last 1/reservedWaiterDivisor of the slots is for the labs that hold fewer than 1/smallLabDivisor of all.
	reservedWaiterDivisor = 4
	smallLabDivisor       = 64
)

// waiterSlots bounds the requests that a voter holds, so that no lab's watches take all slots. It is safe for concurrent use.
type waiterSlots struct {
	slotCount int

	mutex     sync.Mutex
	heldCount int
	labCounts map[string]int
}

// tryAcquire reports whether lab has got a slot, which it must release.
func (s *waiterSlots) tryAcquire(lab string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := s.slotCount
	if s.labCounts[lab] > s.slotCount/smallLabDivisor {
		limit -= s.slotCount / reservedWaiterDivisor
	}
	if s.heldCount >= limit {
		return false
	}
	s.heldCount++
	s.labCounts[lab]++
	return true
}

func (s *waiterSlots) release(lab string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heldCount--
	s.labCounts[lab]--
	if s.labCounts[lab] == 0 {
		delete(s.labCounts, lab)
	}
}
