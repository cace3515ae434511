package scheduler

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

const (
	// appendTimeout is the time for which an open share may stay below a committed length that does not change. Repair then closes
	// and extends it. An extent that grows gets a new sequence, and so a new timeout.
	appendTimeout = 10 * time.Second
	// appendPollInterval is the time between two probes of such a share.
	appendPollInterval = time.Second
	// maxLaggingExtentCount limits Scheduler.lagStartTimes. A share that it forgets is closed by its server.
	maxLaggingExtentCount = 1 << 14
)

// assessExtent removes the shares that their writer may still extend from the targets of found, and sets the offset from which the others need rows.
func (s *Scheduler) assessExtent(found *loss, getDetails func(index int) shareapi.ShareDetails) {
	for index := range found.Targets.All() {
		if getDetails(index).IsOpen {
			found.appending.Add(index)
		}
	}
	if !found.appending.IsEmpty() {
		if start, isKnown, _ := s.lagStartTimes.PeekOrAdd(found.Sequence, time.Now()); isKnown && time.Since(start) >= appendTimeout {
			found.appending = mrlrc.ShareSet{}
		}
	}
	var lengths []int64
	for index := range found.Targets.All() {
		lengths = append(lengths, getDetails(index).Length)
	}
	found.SetOffset(lengths)
	found.Targets = found.Targets.Subtract(found.appending)
}

// areAllAppending reports whether only the writers of extents have work in losses.
func areAllAppending(losses []loss) bool {
	return !slices.ContainsFunc(losses, func(loss loss) bool { return !loss.Targets.IsEmpty() || loss.appending.IsEmpty() })
}
