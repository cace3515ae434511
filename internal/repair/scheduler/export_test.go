package scheduler

import (
	"time"

	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

// GrowWindows gives the rebuild of placement the windows that a long one has. It must precede Run.
func (s *Scheduler) GrowWindows(placement topology.PlacementID) {
	streamWindow := newWindow(s.options.MemoryLimit, rebuildFraction)
	s.streams[streamKey{placement, planner.Rebuild}] = &stream{window: streamWindow}
	for _, grown := range []*window{streamWindow, s.rebuildWindow} {
		grown.grownBytes = grown.capacity
		grown.lastReleaseAt = time.Now()
	}
}
