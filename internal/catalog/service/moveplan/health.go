package moveplan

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
	// since advances while the grace period is suspended, and updatedAt is the last call of UpdateGroups.
	since, updatedAt time.Duration
	// lastAcceptingAt is the last time at which the group could store its full rank of a segment.
	lastAcceptingAt time.Duration
	groupSpace
}

// Tracker holds the health and the space of each group, on the clock of the leader's controller.
type Tracker struct {
	groups map[topology.GroupID]*groupHealth
	// sizes holds the bytes that each placement needs on one server.
	sizes map[topology.PlacementID]int64
	// hasUnconfirmedSegments is that of SetUnconfirmedPlacements.
	hasUnconfirmedSegments map[topology.PlacementID]bool
}

// UpdateGroups must precede every other use of t with summary.
func (t *Tracker) UpdateGroups(summary *state.Summary, now time.Duration) {
	for _, group := range summary.Map.Groups {
		health, isKnown := t.groups[group.ID]
		if !isKnown {
			health = &groupHealth{groupSpace: groupSpace{lastRoomAt: now, lastFittingAt: now}}
			t.groups[group.ID] = health
		}
		isIntact := group.CountUpServers() >= summary.Config.Shape.GroupSize-1
		if !isKnown || health.isIntact != isIntact || isIntact && group.State == topology.GroupMaintenance {
			health.isIntact, health.since, health.updatedAt = isIntact, now, now
		}
		if IsAccepting(&group) {
			health.lastAcceptingAt = now
		}
	}
	// The grace period is suspended in maintenance, and while no move is possible. When a whole zone returns, its first group
	// would otherwise be given the placements of those that are a moment behind.
	receivers, drainingReceivers := t.listReceivers(summary, topology.GroupActive), t.listReceivers(summary, topology.GroupDraining)
	for _, group := range summary.Config.Groups {
		health := t.groups[group.ID]
		canMove := len(receivers[group.Zone])+len(drainingReceivers[group.Zone]) > 0
		if !health.isIntact && (!canMove || summary.Map.FindGroup(group.ID).State == topology.GroupMaintenance) {
			health.since += now - health.updatedAt
		}
		health.updatedAt = now
	}
}

// listReceivers returns, by zone, the groups in groupState that can take a placement.
func (t *Tracker) listReceivers(summary *state.Summary, groupState topology.GroupState) [][]topology.GroupID {
	receivers := make([][]topology.GroupID, summary.Config.Shape.ZoneCount)
	for _, group := range summary.Config.Groups {
		if status := summary.Map.FindGroup(group.ID); status.State == groupState && t.groups[group.ID].isIntact && IsAccepting(status) {
			receivers[group.Zone] = append(receivers[group.Zone], group.ID)
		}
	}
	return receivers
}

// isLost reports whether a group has not been intact for longer than gracePeriod. However short that
// is, every group first gets the time to report to this leader.
func (t *Tracker) isLost(group topology.GroupID, now, gracePeriod time.Duration) bool {
	return !t.groups[group].isIntact && now-t.groups[group].since > gracePeriod && now > firstReportDelay
}

// IsSettled reports whether a group has been intact for longer than the settling time, and has had the time to report its space.
func (t *Tracker) IsSettled(group topology.GroupID, now time.Duration, timing *topology.Timing) bool {
	settlingTime := GetSettlingTime(timing)
	return t.groups[group].isIntact && now-t.groups[group].since > settlingTime && now > min(settlingTime, firstReportDelay)
}

// GetSettlingTime returns how long a voter must be silent before it is replaced, and how long a group
// must be intact before it is given placements or voters for the sake of balance. Both are cheaper
// than the move of a whole group, so they do not wait for a long grace period.
func GetSettlingTime(timing *topology.Timing) time.Duration {
	return max(min(timing.GracePeriod, time.Minute), 2*time.Second)
}

// IsAccepting reports whether at most one server of a group is down or full.
func IsAccepting(group *topology.GroupStatus) bool {
	return len(slices.DeleteFunc(slices.Clone(group.Servers), func(server topology.ServerStatus) bool { return server.Up && !server.Full })) <= 1
}
