package bench

import (
	"math"
	"sync"
)

// pendingTick is the end of a write that is in progress or has an unknown outcome: it may take effect at any later time.
const pendingTick = math.MaxUint32

// history tracks the writes to one object on a logical clock. A read may return a version unless another
// write started after that version's end and was known to be in effect before the read started.
type history struct {
	mutex sync.Mutex
	clock uint32
	// floor is the latest start of a write that is known to be in effect; 0 if there is none.
	floor    uint32
	versions []struct{ start, end uint32 }
}

// startWrite returns the number of a new version.
func (h *history) startWrite() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.clock++
	h.versions = append(h.versions, struct{ start, end uint32 }{h.clock, pendingTick})
	return len(h.versions) - 1
}

// confirmVersion records that version was acknowledged, or returned by a read.
func (h *history) confirmVersion(version int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.clock++
	write := &h.versions[version]
	write.end = min(write.end, h.clock)
	h.floor = max(h.floor, write.start)
}

// getFloor is called at the start of a read.
func (h *history) getFloor() uint32 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.floor
}

// findVersion returns the newest version that isMatch accepts and that a read with floor may return.
func (h *history) findVersion(floor uint32, isMatch func(version int) bool) (int, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for version := len(h.versions) - 1; version >= 0; version-- {
		if h.versions[version].end > floor && isMatch(version) {
			return version, true
		}
	}
	return 0, false
}
