package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair/planner"
)

// recentlyFullPeriod is how long a member may still lack room after it was full. Its own flag clears some seconds after a
// refusal, and it refuses a share only after the transfer.
const recentlyFullPeriod = time.Minute

// recordFullMembers requires the mutex.
func (s *Scheduler) recordFullMembers(now time.Time) {
	if s.lastFullTimes == nil {
		s.lastFullTimes = map[int]time.Time{}
	}
	for slot, member := range s.members {
		if member.Up && member.IsFull {
			s.lastFullTimes[slot] = now
		}
	}
}

// getTrialTargets returns the share indexes that get only one share in a round after failureCount rounds without progress.
func (s *Scheduler) getTrialTargets(failureCount int) (indexes mrlrc.ShareSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slot, fullAt := range s.lastFullTimes {
		if failureCount > 0 && time.Since(fullAt) < recentlyFullPeriod {
			indexes.Add(s.options.Credentials.GetConfig().Shape.GetIndex(s.zone, slot))
		}
	}
	return indexes
}

// limitTrialTargets leaves each of trialTargets only in its loss with the shortest share, and returns those that it removed from another.
func limitTrialTargets(losses []planner.Loss, trialTargets mrlrc.ShareSet) (removed mrlrc.ShareSet) {
	var affected []*planner.Loss
	for position := range losses {
		if !losses[position].Targets.Intersect(trialTargets).IsEmpty() {
			affected = append(affected, &losses[position])
		}
	}
	slices.SortStableFunc(affected, func(a, b *planner.Loss) int { return cmp.Compare(a.GetByteCount(), b.GetByteCount()) })
	var assigned mrlrc.ShareSet
	for _, loss := range affected {
		removed = removed.Union(loss.Targets.Intersect(assigned))
		loss.Targets = loss.Targets.Subtract(assigned)
		assigned = assigned.Union(loss.Targets.Intersect(trialTargets))
	}
	return removed
}

// recordTrialJob replaces recordJob for a job whose targets may have discarded its bytes, which must not look like progress.
func (s *Scheduler) recordTrialJob() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.counters.lastJobAt) > rateWindow {
		s.counters.bytesPerSecond = 0
	}
}
