package moveplan

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// One rule decides the space of every move: segments fit on a group if its fullest server has room for the shares that the group
// lacks of them, beside those of its unfinished moves. A server is Full only for some seconds after a refusal, so room is
// measured by catalog.MemberReport.SpareBytes.

// Space is what a group has reported. A byte count is 0 if it is unknown, and everything then fits.
type Space struct {
	// RoomBytes is GetMinSpareBytes of the report.
	RoomBytes int64
	// WritableBytes is GetSpareBytes: what the group can take at its full rank, without its fullest server.
	WritableBytes int64
	Surveys       map[topology.PlacementID]catalog.PlacementSurvey
}

// groupSpace holds a group's Space and the timers that depend on it.
type groupSpace struct {
	Space
	// lastRoomAt is the last time at which the fullest server had room for an ordinary file, or a move was freeing some.
	lastRoomAt time.Duration
	// lastFittingAt is the last time at which the group's unfinished moves fitted.
	lastFittingAt time.Duration
}

// UpdateSpace takes the bytes that each placement needs on one server, and the groups' reports.
func (t *Tracker) UpdateSpace(clusterMap *topology.Map, sizes map[topology.PlacementID]int64, spaces map[topology.GroupID]Space, now time.Duration) {
	t.sizes = sizes
	for group, health := range t.groups {
		health.Space = spaces[group]
		if health.RoomBytes == 0 && now <= firstReportDelay {
			continue // The group has not reported to this leader yet.
		}
		// A segment that moves in several zones waits for the slowest target, so this one may already store its share.
		var incomingBytes, certainBytes int64
		isLeft := false
		for _, source := range clusterMap.Placements {
			if targets := listTargets(clusterMap, &source); slices.Contains(targets, group) {
				if incomingBytes += sizes[source.ID]; len(targets) == 1 {
					certainBytes += sizes[source.ID]
				}
			} else if len(targets) > 0 && source.HasGroup(group) && !clusterMap.FindPlacement(source.Successor).HasGroup(group) {
				isLeft = true
			}
		}
		if health.RoomBytes >= 0 || isLeft {
			health.lastRoomAt = now
		}
		if health.RoomBytes == 0 || incomingBytes == 0 || certainBytes <= health.RoomBytes {
			health.lastFittingAt = now
		}
	}
}

// listTargets returns the groups to which the segments of source move.
func listTargets(clusterMap *topology.Map, source *topology.Placement) []topology.GroupID {
	if successor := clusterMap.FindPlacement(source.Successor); successor != nil {
		return slices.DeleteFunc(slices.Clone(successor.Groups), source.HasGroup)
	}
	return nil
}

// countMissingBytes returns what each server of group must receive for the segments of sources. Only a survey shows that a
// group has kept its shares of them.
func (p *planner) countMissingBytes(group topology.GroupID, sources []topology.Placement) (missingBytes int64) {
	for _, source := range sources {
		if survey, exists := p.groups[group].Surveys[source.ID]; !source.HasGroup(group) || !exists || survey.MaxMissingCount > 1 {
			missingBytes += p.sizes[source.ID]
		}
	}
	return missingBytes
}

// getRoomBytes returns the room on the fullest server of group after its unfinished moves, other than those of sources.
func (p *planner) getRoomBytes(group topology.GroupID, sources []topology.Placement) int64 {
	roomBytes := p.groups[group].RoomBytes
	if roomBytes == 0 {
		return unknownRoomBytes
	}
	for _, other := range p.Map.Placements {
		isSource := slices.ContainsFunc(sources, func(source topology.Placement) bool { return source.ID == other.ID })
		if !isSource && slices.Contains(listTargets(p.Map, &other), group) {
			roomBytes -= p.sizes[other.ID]
		}
	}
	return roomBytes
}

// unknownRoomBytes exceeds every placement.
const unknownRoomBytes = 1 << 60

// canFit is the rule for space. A group that must receive nothing may be full, if it has the segments and there are any.
func (p *planner) canFit(group topology.GroupID, sources []topology.Placement) bool {
	missingBytes := p.countMissingBytes(group, sources)
	if missingBytes == 0 && slices.ContainsFunc(sources, func(source topology.Placement) bool { return p.sizes[source.ID] > 0 }) {
		return true
	}
	return IsAccepting(p.Map.FindGroup(group)) && missingBytes <= p.getRoomBytes(group, sources)
}

// lacksSpace reports whether a group is intact, but has too many full servers to store a segment.
func (p *planner) lacksSpace(group topology.GroupID) bool {
	return p.groups[group].isIntact && !IsAccepting(p.Map.FindGroup(group))
}

// isNearlyFull is lacksSpace for an ordinary file.
func (p *planner) isNearlyFull(group topology.GroupID) bool {
	return p.lacksSpace(group) || p.groups[group].WritableBytes < 0
}

// hasRoom reports whether every server of group can take a share of an ordinary file.
func (p *planner) hasRoom(group topology.GroupID) bool {
	return !p.lacksSpace(group) && p.groups[group].RoomBytes >= 0
}

// SetUnconfirmedPlacements takes the placements with segments whose shares a restored catalog has looked for in vain.
func (t *Tracker) SetUnconfirmedPlacements(hasUnconfirmedSegments map[topology.PlacementID]bool) {
	t.hasUnconfirmedSegments = hasUnconfirmedSegments
}
