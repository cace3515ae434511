package service

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/topology"
)

// groupHealth says since when a group has been intact or not. A group is intact if it can contribute
// its full rank, that is, if at most one of its servers is down.
type groupHealth struct {
	isIntact bool
	since    time.Duration
}

// healthTracker holds the health of each group, on the controller's clock.
type healthTracker map[topology.GroupID]groupHealth

func (h healthTracker) update(summary *state.Summary, now time.Duration) {
	for _, group := range summary.Map.Groups {
		isIntact := countUpServers(&group) >= summary.Config.Shape.GroupSize-1
		// The grace period of a group in maintenance starts when the maintenance ends.
		if previous, isKnown := h[group.ID]; !isKnown || previous.isIntact != isIntact || group.State == topology.GroupMaintenance {
			h[group.ID] = groupHealth{isIntact: isIntact, since: now}
		}
	}
}

// isLost reports whether a group has not been intact for longer than gracePeriod.
func (h healthTracker) isLost(group topology.GroupID, now, gracePeriod time.Duration) bool {
	return !h[group].isIntact && now-h[group].since > gracePeriod
}

// isSettled reports whether a group has been intact for longer than the settling time.
func (h healthTracker) isSettled(group topology.GroupID, now time.Duration, timing *topology.Timing) bool {
	return h[group].isIntact && now-h[group].since > getSettlingTime(timing)
}

// getSettlingTime returns how long a voter must be silent before it is replaced, and how long a group
// must be intact before it is given placements or voters for the sake of balance. Both are cheaper
// than the move of a whole group, so they do not wait for a long grace period.
func getSettlingTime(timing *topology.Timing) time.Duration {
	return max(min(timing.GracePeriod, time.Minute), 2*time.Second)
}

func countUpServers(group *topology.GroupStatus) int {
	count := 0
	for _, server := range group.Servers {
		if server.Up {
			count++
		}
	}
	return count
}
