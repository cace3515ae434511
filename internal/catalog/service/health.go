package service

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/topology"
)

// firstReportDelay is the time after the start of a term by which every live group has reported.
const firstReportDelay = catalog.GroupReportInterval + catalog.GroupReportTimeout

// groupHealth says since when a group has been intact or not. A group is intact if it can contribute
// its full rank, that is, if at most one of its servers is down.
type groupHealth struct {
	isIntact bool
	// since advances while the grace period is suspended, and updatedAt is the last call of updateGroups.
	since, updatedAt time.Duration
	// lastAcceptingAt is the last time at which the group could store its full rank of a segment.
	lastAcceptingAt time.Duration
	// surveys is that of the group's last report.
	surveys map[topology.PlacementID]catalog.PlacementSurvey
	groupSpace
}

// healthTracker holds the health of each group, on the controller's clock.
type healthTracker map[topology.GroupID]groupHealth

func (h healthTracker) updateGroups(summary *state.Summary, now time.Duration) {
	for _, group := range summary.Map.Groups {
		health, isKnown := h[group.ID]
		isIntact := countUpServers(&group) >= summary.Config.Shape.GroupSize-1
		if !isKnown || health.isIntact != isIntact || isIntact && group.State == topology.GroupMaintenance {
			health.isIntact, health.since, health.updatedAt = isIntact, now, now
		}
		if isAccepting(&group) {
			health.lastAcceptingAt = now
		}
		h[group.ID] = health
	}
	// The grace period is suspended in maintenance, and while no move is possible. When a whole zone returns, its first group
	// would otherwise be given the placements of those that are a moment behind.
	receivers, drainingReceivers := h.listReceivers(summary, topology.GroupActive), h.listReceivers(summary, topology.GroupDraining)
	for _, group := range summary.Config.Groups {
		health := h[group.ID]
		canMove := len(receivers[group.Zone])+len(drainingReceivers[group.Zone]) > 0
		if !health.isIntact && (!canMove || summary.Map.FindGroup(group.ID).State == topology.GroupMaintenance) {
			health.since += now - health.updatedAt
		}
		health.updatedAt = now
		h[group.ID] = health
	}
}

// listReceivers returns, by zone, the groups in groupState that can take a placement.
func (h healthTracker) listReceivers(summary *state.Summary, groupState topology.GroupState) [][]topology.GroupID {
	receivers := make([][]topology.GroupID, summary.Config.Shape.ZoneCount)
	for _, group := range summary.Config.Groups {
		if status := summary.Map.FindGroup(group.ID); status.State == groupState && h[group.ID].isIntact && isAccepting(status) {
			receivers[group.Zone] = append(receivers[group.Zone], group.ID)
		}
	}
	return receivers
}

// hasFullRank reports whether the survey of group has found each segment of placement missing on at most one member.
func (h healthTracker) hasFullRank(group topology.GroupID, placement topology.PlacementID) bool {
	survey, exists := h[group].surveys[placement]
	return exists && survey.MaxMissingCount <= 1
}

// isLost reports whether a group has not been intact for longer than gracePeriod. However short that
// is, every group first gets the time to report to this leader.
func (h healthTracker) isLost(group topology.GroupID, now, gracePeriod time.Duration) bool {
	return !h[group].isIntact && now-h[group].since > gracePeriod && now > firstReportDelay
}

// isSettled reports whether a group has been intact for longer than the settling time, and has had the time to report its space.
func (h healthTracker) isSettled(group topology.GroupID, now time.Duration, timing *topology.Timing) bool {
	settlingTime := getSettlingTime(timing)
	return h[group].isIntact && now-h[group].since > settlingTime && now > min(settlingTime, firstReportDelay)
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

// isAccepting reports whether at most one server of a group is down or full.
func isAccepting(group *topology.GroupStatus) bool {
	return len(slices.DeleteFunc(slices.Clone(group.Servers), func(server topology.ServerStatus) bool { return server.Up && !server.Full })) <= 1
}
